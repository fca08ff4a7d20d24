// Whether a primary delivers a far heavier stream than it used to. A fault never makes a link carry more, so
// the delays that come with a surge are the primary's own queue, and any other primary would have them too.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace quorate::replication {

class Surge {
 public:
  // Takes how much of the stream every follower has, and where it ends. The stream is prompt while what is on
  // its way would take no longer than `margin`.
  void observe(Offset delivered, Offset end, Duration margin, Instant now) {
    const std::optional<Offset> before = std::exchange(delivered_, delivered);
    const Seconds passed = now - std::exchange(observed_at_, now);
    if (!before || delivered < *before || passed <= 0s) return;
    const auto follow = [&](double& mean, double sample, Seconds over) {
      mean += (sample - mean) * std::min(passed / over, 1.0);
    };
    // This is a mean too, since clients that write in step leave nothing on its way between their rounds.
    follow(on_its_way_, static_cast<double>(end - std::min(delivered, end)), kRecent);
    const bool prompt = on_its_way_ <= recent_ * Seconds(margin).count();
    // A rate becomes usual once it has been carried promptly, so the newest sample does not count yet.
    follow(usual_, recent_, prompt ? kLearnPrompt : goes_on() ? kLearnSurge : kLearnLate);
    const double rate = static_cast<double>(delivered - *before) / passed.count();
    follow(recent_, rate, kRecent);
    follow(lasting_, rate, kLasting);
  }

  bool goes_on() const { return std::min(recent_, lasting_) > std::max(2 * usual_, kLeastBytesPerSecond); }
  std::uint64_t delivered_in(Duration time) const {  // At the recent rate.
    return static_cast<std::uint64_t>(recent_ * Seconds(time).count());
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr double kLeastBytesPerSecond = 500'000;  // A link that less can fill is sick.
  static constexpr Seconds kRecent = 250ms;
  static constexpr Seconds kLasting = 1s;  // So that a large value now and then is no surge.
  static constexpr Seconds kLearnPrompt = 1s;
  static constexpr Seconds kLearnLate = 10s;
  static constexpr Seconds kLearnSurge = 120s;

  std::optional<Offset> delivered_;
  double on_its_way_ = 0;
  Instant observed_at_{};
  double recent_ = 0;  // These three are in bytes a second.
  double lasting_ = 0;
  double usual_ = 0;
};

}  // namespace quorate::replication
