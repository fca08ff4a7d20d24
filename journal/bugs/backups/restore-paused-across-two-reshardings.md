# A restore that was paused across two reshardings wiped later writes

**Found by** a model tester.

**How it showed.** Its slots moved away, were restored again, and moved back. It woke, wiped a write and exited with 0.

**Cause.** Claims stayed at the shard that granted them.

**Fix.** A shard notes the slots that arrive from a shard with claims, under the library key `a`, and refuses claims on them. The next `OPEN` grants them to a new run, so every earlier run stays refused.

**Test.** `test_restore_guards.py`.
