# A gateway that refused MULTI ran the transaction's commands one by one

The gateway's simulator found this in seeds 118 and 298, when a change to logins shifted their timing. A client got `ERR EXEC without MULTI`.

**Cause.** Until a node has said that it needs no password, each command of a new client waits for that verdict, and gets `TRYAGAIN` if no node answers.
A pipeline's `MULTI` could be refused so, and the commands behind it admitted. A refused `WATCH` left its transaction unwatched in the same way.

**Fix.** The gateway closes the connection after such a refusal of a transaction's command.

**Test.** `test_a_gateway_that_refuses_multi_runs_nothing_behind_it` in `tests/cluster/test_guards.py`.
