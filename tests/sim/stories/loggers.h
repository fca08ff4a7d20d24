// Stories of a shard that takes writes through a logger, which show what each of its rules is for.
#pragma once

namespace quorate::sim {

void a_logger_and_its_primary_part_and_an_old_copy_returns();
void an_old_copy_deposes_a_primary_that_still_reaches_its_logger();
void the_disk_of_a_logger_hangs();
void a_second_logger_outlives_the_first_and_the_primary();
void an_old_copy_returns_to_neither_primary_nor_logger();
void a_logged_primary_comes_back_from_before_its_logger();
void a_logger_returns_after_a_recovery();
void a_copy_that_left_long_ago_meets_a_logger();
void a_logger_comes_back_on_an_older_folder();
void slots_are_on_their_way_to_a_shard_that_loses_two_copies();
void only_a_logger_keeps_its_latest_folder();
void only_a_logger_and_an_older_copy_are_left();
void a_primary_is_lost_during_an_image();
void a_primary_restarts_during_an_image();
void a_recovered_primary_loses_power_as_it_lays_a_tail();
void a_logger_is_recovered_from_its_own_tail();

}  // namespace quorate::sim
