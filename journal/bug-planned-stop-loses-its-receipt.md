# A planned stop and one death took a shard down

**Found by** a model tester, as a lead, and then reproduced 4 times of 4. Release 0.3.0 has it too.

**How it showed.** In a cluster of three nodes, one node got SIGTERM, another died, and the first was started again. The shard then waited for the dead node, though its primary had never stopped. With `kill -9` in place of SIGTERM, the shard served.

**Cause.** A clean stop removed the voter's receipt unless another seat had already failed. The restarted voter then did not count, the renewal was cold (R1), and R5 ended the primary's copy.

**Fix.** A voter keeps its receipt at a planned stop. The rule of safety is unchanged: that voter now returns as it does after `kill -9`, which `roll.pml` models with `RECEIPTS`.

**Cost.** A voter that gets SIGTERM leaves one small file in its `ring-folder`. If its folder runs on another machine and comes back, its votes count as an older folder's until it is seated again.

**Limit.** A reboot leaves no receipt, so the shard then still waits for the dead node. That node and a later state of the rebooted one may have gone on without the primary.

**Tests.** `OlderFolders.AVoterThatWasStoppedOnPurposeCountsWhenAnotherDiesMeanwhile` and `test_a_node_that_was_stopped_on_purpose_returns_after_another_has_died` failed first.
