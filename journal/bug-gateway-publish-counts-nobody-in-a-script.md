# Through a gateway, a script's `PUBLISH` counts nobody

**Found by** a model tester.

**How it showed.** `PUBLISH` in a script, or beside a key in a transaction, gave 0 for 19 of 30 channels that had a subscriber.

**Cause.** It has not been traced.

**Fix.** None has been tried yet.

**Test.** `tests/known/bugs/gateway_publish_counts_nobody_in_a_transaction_or_script.py` shows the bug.
