// Stories of folders that are put back from older copies, for the rules that they need (R1 to R4).
#pragma once

#include "sim/stories/story.h"

namespace quorate::sim {

void the_primaries_come_back_first_from_a_clean_stop();
void the_voters_forget_that_a_stopped_replica_was_dropped(bool power_fails);
void a_spare_outlives_the_older_folders_of_its_shard(bool sent_away, bool loads_slowly = false);
void a_shard_is_added_after_the_folders_are_copied();
void a_short_shard_comes_back_before_its_missing_copy();
void a_rack_that_was_cut_off_meets_two_older_voters(bool power_fails);
void two_cold_starts_begin_from_one_roll();

}  // namespace quorate::sim
