# A gateway refused a subscriber that had since sent STALEREADS

**Found by** a model tester.

**How it showed.** A second `SUBSCRIBE` at a standby was refused like the first.

**Cause.** The empty subscriber of the refused command stayed, with its links.

**Fix.** A command replaces an empty subscriber.

**Test.** `test_standby_messages.py`.
