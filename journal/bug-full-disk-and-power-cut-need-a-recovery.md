# A full disk and a power cut leave a small shard waiting for `recover`

**Found by** a model tester.

**How it showed.** A full disk cut a write short, and the power then failed. A shard of one or two copies stayed down in five of five runs.

**Cause.** The node says that its single log looks the same as an older folder. Why its seal does not vouch for that log has not been traced.

**Fix.** None has been tried yet.

**Test.** `tests/known/bugs/full_disk_and_power_cut_need_a_recovery.py` shows the bug.
