// Finds the keys and slots that get the most requests. It keeps the latest few thousand samples, each of
// which stands for the requests since the one before. It takes about a thousand a second, however busy the
// node is.
#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "commands/executor.h"
#include "commands/table.h"

namespace quorate::commands {

class HotKeys {
 public:
  static constexpr std::size_t kLongestKey = 256;  // Longer keys are told apart by this much of them.

  // Requests a second, over the last five.
  struct Rate {
    std::string_view key;  // Empty for a slot. Valid until the next request.
    Slot slot = 0;
    double reads = 0;
    double writes = 0;

    double total() const { return reads + writes; }
  };
  struct Report {
    Rate all;
    std::vector<Rate> keys;  // Each of these has the hottest first.
    std::vector<Rate> slots;
  };

  HotKeys(const Table& table, std::uint64_t seed) : table_(table), random_(seed) {}

  // For each request that has a key.
  void count(const Prepared& request, Instant now) {
    if (--countdown_ == 0) [[unlikely]]
      take_sample(request, now);
  }

  Report report(std::size_t count, Instant now) const;

 private:
  struct Sample {
    Instant at;
    std::string key;
    std::uint32_t weight;
    Slot slot;
    bool write;
    bool first_key;  // Of its request.
  };

  void take_sample(const Prepared& request, Instant now);
  void adapt(Instant now);

  std::uint32_t countdown_ = 1;
  std::uint32_t gap_ = 1;  // What the countdown started from.
  std::uint32_t mean_gap_ = 1;
  const Table& table_;
  Random random_;
  std::vector<Sample> samples_;  // A ring.
  std::size_t taken_ = 0;
  Instant adapted_at_{};
  std::size_t taken_when_adapted_ = 0;
};

}  // namespace quorate::commands
