# A partial force left a source writing that the tool could reach

**Found by** a model tester.

**How it showed.** The two sides were cut apart, and one shard of the standby could not write. After the force, both sides took writes for the other shards' slots.

**Cause.** [An earlier fix](standby-partial-force-stops-other-slots.md) sent the source no step in that case.

**Fix.** `STOP` names the slots that it spares. Those are the slots to which the tool sent no `SEIZE`.

**Test.** `test_a_force_that_leaves_slots_out_stops_just_the_others_at_the_source`.

**Cost.** A shard on 0.3.0 stops all of its slots. A model tester saw that stop a whole source, so the step now goes only to shards that have a promoted slot (`test_a_partial_force_leaves_an_old_sources_other_shards_alone`). Sparing a shard that has both kinds would leave two writers.
