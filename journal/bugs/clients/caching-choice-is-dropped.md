# `CLIENT CACHING` differed from Valkey in two ways

Model testers found both.

**How it showed.** A second `CLIENT TRACKING ON` used up the choice, so the next read was not tracked. Through a gateway, a choice that did not suit the mode aborted its transaction.

**Cause.** `Tracking::read` began with a blank state, and the gateway judged the choice as it queued it.

**Fix.** The choice stays while the mode does. The gateway queues a choice that the node refuses when it runs it.

**Test.** `test_a_choice_outlasts_a_repeat_of_tracking_on` and `test_a_wrong_choice_does_not_abort_its_transaction`.
