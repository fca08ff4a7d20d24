# `CLIENT CACHING YES` was dropped or refused

**Found by** a model tester.

**How it showed.** `CLIENT TRACKINGINFO` used the choice up, so the next read was untracked. Inside `MULTI`, a gateway aborted the transaction.

**Cause.** `Tracking::request_ended` kept the choice only behind `CLIENT CACHING` itself, and a gateway could not queue that command.

**Fix.** The choice lasts through every subcommand of `CLIENT`. A gateway applies a queued choice itself, and has the node give the OK. A choice that does not suit the client's mode still aborts a gateway's transaction, where a node puts the error among the replies.

**Test.** `test_a_caching_choice_lasts_until_a_read` in `tests/cluster/test_tracking.py`.
