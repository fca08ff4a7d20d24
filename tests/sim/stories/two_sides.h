// Stories of a recovery beside nodes that are only silent, for the rules D1 and D2.
#pragma once

namespace quorate::sim {

inline constexpr const char* kTwoSides = "a recovery makes two sides";

void a_cut_off_rack_is_told_to_recover();
void a_silent_primary_drops_a_copy_as_that_is_told_to_recover();
void the_side_that_was_left_out_restarts_alone();

}  // namespace quorate::sim
