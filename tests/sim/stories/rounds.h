// Stories in which a broken rule of the coordinator's rounds does harm.
#pragma once

namespace quorate::sim {

void only_the_coordinator_knows_the_base_of_an_eviction();
void an_evicted_replica_stands_by_way_of_a_coordinator();
void the_answers_to_an_earlier_round_come_late();

}  // namespace quorate::sim
