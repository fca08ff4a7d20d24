# A client whose first `SUBSCRIBE` was refused never moved to a new gateway

Bug: one half of gateway-idle-watch-keeps-the-old-gateway-alive. A model tester found it. The old gateway never exited.

**Cause.** The refusal left an empty `Subscriber`, and the hand-over asked only whether there was one.

**Fix.** It asks whether the client has a subscription. `test_a_client_whose_first_subscription_was_refused_moves` fails on 0.3.0.

The other half is open: a client stays for as long as it leaves a `WATCH` open.
