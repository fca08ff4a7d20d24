// Rolling updates: when a node is ready, and when it may stop.
#pragma once

namespace quorate::sim {

void emptied_nodes_are_replaced_as_soon_as_each_is_ready();
void a_rack_is_lost_as_soon_as_the_one_before_it_is_ready();
void a_spare_starts_before_a_dead_copy_is_missed();
void a_needed_copy_gets_sigterm();
void a_needed_voter_gets_sigterm();
void a_new_copy_gets_sigterm_before_it_is_seated();
void a_drain_is_asked_about_a_copy_that_returned_unseen();
void a_node_that_missed_a_drain_is_asked_to_end_it();

}  // namespace quorate::sim
