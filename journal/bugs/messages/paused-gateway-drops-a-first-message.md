# A paused gateway dropped a new subscriber's first message

**Found by** a model tester.

**How it showed.** A gateway and a hub paused just after a client had subscribed. The client stayed open, and never got a message that was confirmed meanwhile.

**Cause.** The gateway subtracted the message's real age from a clock that leaves out its own stalls, and so took the message for older than the subscription.

**Fix.** Both times now come from `Dialler::real_time`.

**Test.** `test_a_new_subscriber_hears_what_was_published_while_its_gateway_and_hub_were_paused` in `tests/cluster/test_gateway_subscribers.py`.
