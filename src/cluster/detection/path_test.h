// Whether the path to one node is clearly worse than the path to another, from echoes sent to both at once.
// Trouble at this end, or everywhere, spoils both alike.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace quorate::cluster {

class PathTest {
 public:
  enum Path { kSuspect, kControl };
  enum class Finding { kOpen, kWorse, kNoWorse };
  static constexpr std::size_t kMaxEchoes = 192;

  // A round trip is late if it exceeds twice the control's usual by `margin`.
  explicit PathTest(Duration margin) : margin_(margin) {}

  // Returns the number of the next echo.
  std::size_t send(Instant now);
  void answered(Path path, std::size_t number, Instant now);

  std::size_t sent() const { return echoes_.size(); }
  bool answers(Path path) const { return first_answer_[path] != kNever; }
  // The suspect has answered, and nothing so far was late.
  bool spotless(Instant now) const {
    return answers(kSuspect) && late_groups(kSuspect, bar(now), {}, now) == 0;
  }
  Finding judge(Instant now) const;
  std::string describe(Instant now) const;

 private:
  struct Echo {
    Instant sent;
    std::array<Instant, 2> answered{kNever, kNever};

    Duration wait(Path path, Instant now) const { return std::min(answered[path], now) - sent; }
  };

  Duration bar(Instant now) const;
  std::size_t late_groups(Path path, Duration bar, Instant since, Instant now) const;

  Duration margin_;
  std::vector<Echo> echoes_;
  std::array<Instant, 2> first_answer_{kNever, kNever};
};

}  // namespace quorate::cluster
