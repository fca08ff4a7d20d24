// Stories of a primary that is left alone, for the rules S18 and S19.
#pragma once

namespace quorate::sim {

void a_lone_primary_is_deposed_by_an_eligible_copy();
void a_lone_primary_meets_a_take_over_that_only_its_voters_know();
void a_copy_that_was_once_eligible_has_missed_writes();
void a_lone_heir_shows_a_write_that_its_mate_lacks();
void a_dropped_copy_comes_back_on_an_older_folder();
void a_dropped_copy_never_followed_the_primary_that_dropped_it();

}  // namespace quorate::sim
