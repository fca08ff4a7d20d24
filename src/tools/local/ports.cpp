#include "tools/local/ports.h"

#include <fmt/core.h>
#include <sys/un.h>

#include "os/entropy.h"
#include "os/socket.h"

namespace quorate::tools {
namespace {

// The bus ports of this range stay below those that the kernel gives to outgoing connections.
constexpr unsigned kLowest = 12000;
constexpr unsigned kPorts = 8000;
constexpr unsigned kBlock = 20;

}  // namespace

PortReservation::PortReservation(unsigned count) {
  const unsigned blocks = (count + kBlock - 1) / kBlock;
  for (int attempt = 0; attempt < 200 && count <= kPorts; ++attempt) {
    first_ = kLowest + kBlock * (os::entropy() % (kPorts / kBlock - blocks + 1));
    claims_.clear();
    unsigned claimed = 0;
    while (claimed < blocks && claim_block(first_ + claimed * kBlock)) ++claimed;
    if (claimed == blocks) return;
  }
  throw std::runtime_error(fmt::format("found no {} free ports in a row", count));
}

// A claim is a name in the abstract socket namespace, which the kernel frees when its owner ends.
bool PortReservation::claim_block(unsigned first) try {
  sockaddr_un name{.sun_family = AF_UNIX};
  const char* end = fmt::format_to(name.sun_path + 1, "quorate-ports-{}", first);
  const auto size = static_cast<socklen_t>(end - reinterpret_cast<char*>(&name));
  const os::Fd& claim = claims_.emplace_back(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  os::checked(::bind(claim.get(), reinterpret_cast<sockaddr*>(&name), size), "claiming ports");

  for (unsigned port = first; port < first + kBlock; ++port) {
    const Address address{"127.0.0.1", static_cast<std::uint16_t>(port)};
    os::listen_tcp(os::Endpoint::resolve(address));
    os::listen_tcp(os::Endpoint::resolve(address.bus()));
  }
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace quorate::tools
