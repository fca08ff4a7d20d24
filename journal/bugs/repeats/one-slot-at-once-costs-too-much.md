# Changing a slot at once overfilled a small node, and stalled on deletions

**How it showed.** A model tester found both in the fix for half a slot, before any release. 60 MB in one slot took a primary to 304 MiB of 256, and five million deletions paused a shard for 3.7 s.

**Cause.** The limit was a fixed 64 MiB, and counted only the saved keys.

**Fix.** The limit follows `maxmemory`, and counts deletions. The node makes one copy fewer of the request.

**Tests.** `test_a_small_node_takes_only_a_small_slot_without_force`.
