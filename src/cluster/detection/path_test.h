// Whether the path to one node is clearly worse than the path to another, from echoes sent to both at once.
// Trouble at this end, or everywhere, spoils both alike.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "replication/health/stalls.h"

namespace quorate::cluster {

class PathTest {
 public:
  enum Path { kSuspect, kControl };
  enum class Finding { kOpen, kWorse, kNoWorse };
  static constexpr std::size_t kUsualEchoes = 192;
  static constexpr std::size_t kMaxEchoes = 7 * kUsualEchoes;  // While the suspect looks much the worse.

  // A round trip is late if it stands out from the control's by `margin`, and is over `floor` too.
  PathTest(Duration margin, Duration floor) : margin_(margin), floor_(floor) {}
  void set_floor(Duration floor) { floor_ = floor; }
  void set_host_is_slow(bool slow) { host_is_slow_ = slow; }  // By what other shards have found.
  Duration floor() const { return floor_; }

  // Returns the number of the next echo.
  std::size_t send(Instant now);
  void answered(Path path, std::size_t number, Instant now);

  std::size_t sent() const { return echoes_.size(); }
  bool answers(Path path) const { return first_answer_[path] != kNever; }
  // The suspect has answered, and as promptly as the control.
  bool spotless(Instant now) const;
  Duration quickest() const;  // The suspect's shortest round trip, or zero.
  Duration usual(Instant now) const { return percentile(kControl, 50, now); }  // The control's round trip.
  bool drops() const;  // It has left over a tenth of the echoes unanswered.
  // The same, of those that it has shown to be lost by answering one that was sent much later.
  bool skips() const;
  bool both_lose() const;  // Then the trouble may be at this end.
  Finding judge(Instant now) const;
  bool exhausted(Instant now) const;  // More echoes would be of no use.
  std::string describe(Instant now) const;

 private:
  struct Echo {
    Instant sent;
    std::array<Instant, 2> answered{kNever, kNever};

    Duration wait(Path path, Instant now) const { return std::min(answered[path], now) - sent; }
  };

  std::pair<std::size_t, std::size_t> skipped() const;  // So many of so many.
  // The gaps among its answers. Each is one loss or more in a row, and no stall makes one.
  std::size_t gaps(Path path) const;
  Duration percentile(Path path, std::size_t percent, Instant now) const;
  Duration control_bar(Instant now) const;
  Duration bar(Instant now) const;
  Duration over_groups(Path path, int percent, Duration span, Instant now) const;
  std::optional<Duration> steadily_slow(Instant now) const;  // The span over which it is.
  std::optional<replication::Stalls::Stutter> stutter(Instant now) const;
  bool loses_far_more(Instant now) const;
  bool looks_worse(Instant now) const;
  std::size_t late_groups(Path path, Duration bar, Instant since, Instant now) const;

  Duration margin_;
  Duration floor_;
  bool host_is_slow_ = false;
  std::vector<Echo> echoes_;
  std::array<Instant, 2> first_answer_{kNever, kNever};
};

}  // namespace quorate::cluster
