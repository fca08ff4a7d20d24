// Stories of the feed of changes, for the rules that random faults do not reach.
#pragma once

namespace quorate::sim {

inline constexpr const char* kFeedHidesLoss = "a feed vouches for a time whose writes were dropped";

void a_recovery_drops_writes_while_a_reader_is_away();

}  // namespace quorate::sim
