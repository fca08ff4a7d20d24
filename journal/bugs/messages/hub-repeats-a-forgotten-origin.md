# A hub repeated a message whose origin it had forgotten

**Found by** a model tester.

**How it showed.** After 16,500 hand-overs at other shards, an heir sent a script's message again, and an open subscriber heard it twice.

**Cause.** A lane remembers a bounded number of origins, and took the repeat for new.

**Fix.** A hub appends a notice of loss whenever its lane forgets origins. That closes everyone who could have heard their messages. The tester's idea, to mark inherited messages, would have changed the protocol. A later subscriber may still hear such a message once, late.

**Test.** `AForgottenOriginsMessageReachesNobodyTwice` in `tests/unit/messaging/exchange_test.cpp`.

**Cost.** A lane's subscribers are closed once for every 8,192 runs and tenures that publish in it.
