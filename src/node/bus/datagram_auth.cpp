#include "node/bus/datagram_auth.h"

#include <algorithm>

#include "base/bytes.h"

namespace quorate::node {
namespace {

constexpr std::uint64_t kBounceBit = std::uint64_t{1} << 63;
constexpr Duration kBounceLife = 2s;
constexpr std::size_t kMaxWindows = 16384;

}  // namespace

DatagramAuth::DatagramAuth(std::string_view secret, Name name)
    : signer_(secret, "quorate bus 1"), random_(name), name_(name) {}

std::string DatagramAuth::close(Name receiver, std::string_view payload, Instant now) {
  last_number_ = std::max<std::uint64_t>(last_number_ + 1, now.time_since_epoch().count());
  return wrap(receiver, last_number_, payload);
}

std::string DatagramAuth::wrap(Name receiver, std::uint64_t number, std::string_view payload) {
  std::string datagram;
  datagram.reserve(payload.size() + kOverhead);
  ByteWriter out(datagram);
  out.fixed(name_);
  out.fixed(receiver);
  out.fixed(number);
  out.raw(payload);
  out.raw(signer_.tag(datagram));
  return datagram;
}

DatagramAuth::Opened DatagramAuth::open(std::string_view datagram, Instant now) {
  using enum Opened::Verdict;
  if (datagram.size() < kOverhead) return {};
  const std::string_view message = datagram.substr(0, datagram.size() - net::Signer::kTagBytes);
  if (!signer_.verify(message, datagram.substr(message.size()))) return {.other_secret = true};
  ByteReader in(message);
  const auto sender = in.fixed<Name>();
  const auto receiver = in.fixed<Name>();
  const auto number = in.fixed<std::uint64_t>();
  const std::string_view payload = in.rest();
  if ((number & kBounceBit) != 0) {
    return receiver == name_ && take_bounce(number & ~kBounceBit, now) ? Opened{kReturned, sender, payload}
                                                                       : Opened{};
  }
  if (receiver != name_) return {kMisnamed, sender, {}, wrap(sender, number | kBounceBit, payload)};
  return take_number(sender, number) ? Opened{kFresh, sender, payload} : Opened{};
}

bool DatagramAuth::take_number(Name sender, std::uint64_t number) {
  // Windows can be forgotten only together with the name under which they were filled.
  if (windows_.size() >= kMaxWindows) {
    windows_.clear();
    name_ = random_.nonzero();
    return false;
  }
  std::unique_ptr<Window>& window = windows_[sender];
  if (!window) window = std::make_unique<Window>();
  std::uint64_t& lowest = *std::ranges::min_element(*window);
  if (number <= lowest || std::ranges::find(*window, number) != window->end()) return false;
  lowest = number;
  return true;
}

bool DatagramAuth::take_bounce(std::uint64_t number, Instant now) {
  const auto oldest = static_cast<std::uint64_t>(std::max(now.time_since_epoch() - kBounceLife, 0us).count());
  returned_.erase(returned_.begin(), returned_.lower_bound(oldest));
  return number >= oldest && returned_.insert(number).second;
}

}  // namespace quorate::node
