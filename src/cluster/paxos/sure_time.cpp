#include "cluster/paxos/sure_time.h"

#include <algorithm>
#include <utility>

namespace quorate::cluster {
namespace {

// The clock gives a number in 10 ms. The rest is for a machine whose timers run fast.
constexpr Duration kTimeOfANumber = 11ms;
// A save is due whenever the count has grown by an eighth, so an idle node makes about a hundred in a year.
constexpr std::uint64_t kUnsavedPart = 8;
constexpr std::uint64_t kLeastUnsaved = 1000;

}  // namespace

bool SureTime::turn() {
  const auto earned = static_cast<std::uint64_t>((timers_.now() - counted_until_) / kTimeOfANumber);
  counted_until_ += kTimeOfANumber * earned;
  const std::uint64_t from = map_.roll().slow_clock_from();
  if (from == 0) return learner_.note_clock(false), false;
  learner_.note_sure_number(std::max(from, map_.sure_number + earned));
  const std::uint64_t sure = map_.sure_number;
  learner_.note_clock(slow_number_since(from, log_.unix_ms()) >
                      std::max(sure, map_.roll().ballot_number + kLeastColdStep));
  if (sure < save_at_) return false;
  return std::exchange(save_at_, sure + std::max((sure - from) / kUnsavedPart, kLeastUnsaved)) != 0;
}

}  // namespace quorate::cluster
