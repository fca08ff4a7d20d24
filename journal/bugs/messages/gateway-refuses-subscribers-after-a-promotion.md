# A new source's gateway refused subscribers

**Found by** a model tester.

**How it showed.** `SUBSCRIBE` gave `STANDBY` for up to 55 ms after a promotion.

**Cause.** Replicas learn the role later, and the gateway passed on the refusal of a spare feed.

**Fix.** The gateway asks such a spare again. A replica's own clients can still get the refusal, which is open.

**Test.** `test_standby_messages.py`, and the open `standby_new_source_refuses_subscribers_after_its_promotion.py`.
