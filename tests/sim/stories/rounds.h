// Stories in which a broken rule of the coordinator's rounds does harm.
#pragma once

namespace quorate::sim {

void only_the_coordinator_knows_the_base_of_an_eviction();
void an_evicted_replica_stands_by_way_of_a_coordinator();
void the_answers_to_an_earlier_round_come_late();
void a_primary_is_cut_from_its_shard_and_the_tellers();
void a_primary_refuses_its_shard_and_the_relays();

}  // namespace quorate::sim
