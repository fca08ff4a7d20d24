# A standby passed its memory limit when it copied a large slot again

A model tester turned a former source round while one slot held 200 MB. The node had a limit of 512 MiB and `maxmemory auto`, and its memory reached about 720 MiB.

## Cause

A standby gathers a later copy beside the slot's old state, and applies that copy as one group. For a moment the node holds the slot about 3.5 times. The only bounds were fixed: 1 GiB for one slot, and 64 MiB for several slots.

## Fix

Both bounds now also obey the room for one request, which is a quarter of `budget_room`. The gathered bytes reduce that room, so a copy is cut off at about a fifth of the memory that was free.
A copy of several slots is then halved. A single slot is reported, and `quorate standby` copies that slot in place with the step `RECOPY`. The tester's case now peaks at 355 MiB.

`test_a_slot_is_copied_again_within_the_memory_limit` in `tests/cluster/test_standby_huge_slot.py` fails without the fix. The simulator's `StagedCopy.KeepsWithinTheRoomThatTheNodeHasNow` covers both bounds and the later try.
Twelve other loads peaked at 414 MiB or less under the same limit. Those loads were large strings, millions of small keys, one hash, one sorted set, and a full node with 7 to 40 large slots.

## A false alarm

The fix was held back at first, because `test_a_planned_promotion_waits_for_the_last_changes[B7_drained]` failed beside it. That case runs the program `quorate_broken`, which the build folder had never built.
With that program, both cases of the test ran 30 times with the fix and 30 times without it, on three busy cores. Three runs of each kind failed, all at the same moment, when the machine's disk synced nothing for over 10 s. The other 54 runs passed.

## Cost and what is left

A standby that was away for long now needs an operator for any slot that is over about a fifth of its free memory. The standby cannot be promoted while that slot is copied in place.
A copy whose end has already been read is still applied, so a copy can pass the bound by what arrives in one read.
