# A partial force stopped the slots that it left out

**Found by** a model tester.

**How it showed.** With a shard of the standby down and the source healthy, neither side served that shard's slots.

**Cause.** The tool stopped every slot of the source.

**Fix.** The tool refuses while the source serves every slot. Otherwise a force that leaves slots out sends the source no step, so the source stops only when it reaches the new source.

**Test.** `test_standby_gaps.py` covers the refusal.
