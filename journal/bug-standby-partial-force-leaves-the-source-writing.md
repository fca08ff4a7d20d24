# A partial force left a source writing that the tool could reach

**Found by** a model tester.

**How it showed.** The two sides were cut apart, and one shard of the standby could not write. After the force, both sides took writes for the other shards' slots.

**Cause.** [An earlier fix](bug-standby-partial-force-stops-other-slots.md) sent the source no step in that case.

**Fix.** `STOP` names the slots that it spares. Those are the slots to which the tool sent no `SEIZE`.

**Test.** `test_a_force_that_leaves_slots_out_stops_just_the_others_at_the_source`.

**Cost.** A source on 0.3.0 stops all of its slots, as it did with the tool of that release.
