# One dead shard barred a forced promotion, or the end of a stop

**Found by** a model, by reading.

**How it showed.** With one shard of the standby down, no shard could be promoted. With one shard of the source down after the others had stopped, those stayed stopped.

**Cause.** Each step needed an answer for all slots.

**Fix.** A forced promotion leaves out the slots that do not answer. So does a stopped side that only resumes, which still needs every promise of the other side. `models/standby.pml` has both, and `BREAK_B7_RESUME`. The tool names the missing slots, and exits with 1.

**Test.** `test_standby_gaps.py`.
