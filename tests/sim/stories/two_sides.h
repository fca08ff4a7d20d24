// Stories of a recovery beside nodes that are only silent, and of strangers, for the rules D1 to D4.
#pragma once

namespace quorate::sim {

inline constexpr const char* kTwoSides = "a recovery makes two sides";

inline constexpr const char* kEpochFalls = "an epoch falls";

void a_cut_off_rack_is_told_to_recover();
void a_silent_primary_drops_a_copy_as_that_is_told_to_recover();
void the_side_that_was_left_out_restarts_alone();
void a_recovered_cluster_restarts_with_fast_clocks_and_is_recovered_again(bool without_silent);
void snapshots_from_just_after_a_recovery_are_put_back_much_later();
void a_side_is_recovered_twice_and_reboots_before_another_is_recovered();
void empty_every_seed(bool moved);

}  // namespace quorate::sim
