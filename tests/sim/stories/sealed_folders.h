// Stories that show what each of the rules F1 to F4 is for.
#pragma once

namespace quorate::sim {

void every_folder_is_put_back(unsigned lives);
void folders_are_copied_before_their_first_beat();
void a_shards_disks_are_put_back(unsigned lives_alone, bool answers_are_late);
void a_copy_that_was_dropped_meets_copies_of_its_mates();
void one_disk_is_put_back_unseen_and_comes_back_alone();
void two_snapshots_meet_an_intact_copy_that_is_slow(bool was_dropped);
void snapshots_return_to_the_hosts_that_their_disks_left();
void a_snapshot_counts_past_the_beat_of_a_silent_keeper();
void only_dropped_copies_come_back();
void a_snapshot_is_from_before_its_keepers_joined();
void unsynced_logs_lose_power_and_a_machine();
void two_dropped_copies_meet_voters_that_have_forgotten_it();
void the_last_write_of_an_only_copy_is_damaged();
void power_fails_under_recycled_logs();
void a_copy_with_a_recycled_log_is_left_alone_and_loses_power();
void copied_voters_outwait_the_others();

}  // namespace quorate::sim
