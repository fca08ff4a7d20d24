#include "node/standby/peer_link.h"

#include <fmt/core.h>

#include <system_error>

#include "os/clock.h"
#include "os/socket.h"
#include "resp/errors.h"

namespace quorate::standby {

PeerLink::PeerLink(Dialling& dialling, Address node, Instant now, std::string_view user)
    : Stream(dialling.loop, true), heard_at(now), dialling_(dialling), node_(std::move(node)), user_(user) {
  ask({"AUTH", user, dialling.contact.password});
  tick(now);
}

void PeerLink::ask(std::initializer_list<std::string_view> request) {
  if (broken_) return;
  std::string bytes;
  resp::append_request(bytes, request);
  send(bytes);
}

void PeerLink::tick(Instant now) {
  if (is_open() || broken_) return;
  const std::optional<os::Endpoint> endpoint = dialling_.resolver.find_fresh(node_, now);
  if (!endpoint) return;
  os::Fd socket = os::start_connect(*endpoint);
  if (!socket) return give_up("cannot connect");
  const net::TlsContext* const tls = dialling_.trust.for_clients();
  open(std::move(socket), tls != nullptr ? tls->connect(node_.host) : nullptr);
}

std::size_t PeerLink::on_input(std::string_view bytes) {
  heard_at = os::now();
  std::string_view rest = bytes;
  while (!broken_) {
    resp::Reply reply;
    const resp::ReadStatus status = resp::read_reply(rest, reply);
    if (status == resp::ReadStatus::kIncomplete) return bytes.size() - rest.size();
    if (status == resp::ReadStatus::kMalformed) {
      give_up("it does not speak RESP");
    } else if (std::exchange(logged_in_, true)) {
      replies.push_back(std::move(reply));
    } else if (reply.is_error()) {
      denied_ = resp::access_denied(resp::reason_of(reply.text));
      give_up(reply.text);
    }
  }
  return bytes.size();
}

bool PeerLink::is_connected() const { return is_open() && os::Endpoint::peer_of(fd()).family() != AF_UNSPEC; }

void PeerLink::on_tls_failure(std::string_view reason) { give_up(reason); }

void PeerLink::on_broken() { give_up(error() != 0 ? std::system_category().message(error()) : "it hung up"); }

void PeerLink::give_up(std::string_view why) {
  if (!std::exchange(broken_, true)) dialling_.trouble = fmt::format("{}: {:.200}", node_.text(), why);
}

}  // namespace quorate::standby
