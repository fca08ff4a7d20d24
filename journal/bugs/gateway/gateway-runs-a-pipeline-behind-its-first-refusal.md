# A gateway ran a new client's pipeline behind its first refusal

A model tester found it.

**How it showed.** The nodes were frozen. The first `RPUSH` got `TRYAGAIN`, those behind it ran, and the retry left the list out of order.

**Cause.** The first request failed for want of a verdict on its login, before it became a request that `Refusals` sees.

**Fix.** All input that had arrived by then gets the same error. Reading showed that this path also gave `TRYAGAIN` to a `ONCE`, which now gets `INDOUBT`.

**Test.** `test_nothing_runs_behind_a_first_request_whose_login_no_node_could_judge`.
