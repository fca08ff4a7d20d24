// The core's view of its host. Its clock leaves out the time for which the gateway did not run, so that no
// limit on a wait for the cluster counts the gateway's own stalls.
#pragma once

#include "gateway/core/host.h"

namespace quorate::gateway {

class RunningClock final : public Host {
 public:
  // The core always asks for a turn sooner than this.
  static constexpr Duration kLongestGap = 250ms;

  explicit RunningClock(Host& host) : host_(host), read_at_(host.now()) {}

  Instant now() override {
    const Instant now = host_.now();
    stalled_ += std::max(now - std::exchange(read_at_, now) - kLongestGap, Duration::zero());
    return now - stalled_;
  }
  Socket& dial(const Address& node, SocketUser& user) override { return host_.dial(node, user); }
  std::uint64_t entropy() override { return host_.entropy(); }
  void warn(std::string_view line) override { host_.warn(line); }
  void note_slow(const SlowRequest& request) override { host_.note_slow(request); }

  // How far it is behind the host's clock.
  Duration stalled() const override { return stalled_; }

 private:
  Host& host_;
  Instant read_at_;
  Duration stalled_{};
};

}  // namespace quorate::gateway
