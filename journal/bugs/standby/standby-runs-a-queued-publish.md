# A standby ran a PUBLISH that was queued before a swap

**Found by** a model tester.

**How it showed.** `EXEC` published at the old source.

**Cause.** The check of the role did not see a transaction's commands.

**Fix.** The check refuses that `EXEC`.

**Test.** `test_standby_messages.py`.
