# A restore and a move waited for each other

A model tester found it.

**How it showed.** A restore of some slots was interrupted, and a resharding then waited for it. A restore of the whole backup emptied the other shards, and failed each time with "Those slots are moving".

**Cause.** A move does not start while any of its slots is withheld, and a restore refused a move with any slot that was not. The tool also let a restore through during any resharding, if any shard had a stopped restore.

**Fix.** A move with a withheld slot has never started, so a restore may take its other slots too. The tool goes on during a resharding only if every shard that is moving slots has a stopped restore.

**Cost.** None. A shard with a stopped restore and a running move of other slots can still fail one try, and the next succeeds once its moves are held up.

**Test.** `test_a_restore_ends_beside_a_move_that_waits_for_some_of_its_slots` in `tests/cluster/test_restore_guards.py` failed without the fix.
