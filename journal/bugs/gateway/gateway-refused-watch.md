# A refused `WATCH` spoiled later transactions, or failed to stop its own

Bugs: gateway-refused-watch-spoils-later-transactions and gateway-runs-a-transaction-behind-its-refused-watch. A model tester found them.

**How it showed.** After a lone `WATCH` got `TRYAGAIN`, transactions at healthy shards got `CROSSSLOT` or a null. In another pipeline, the transaction behind a refused `WATCH` ran unguarded.

**Cause.** The gateway asked whether the socket had a backlog, to learn whether anything was pipelined behind the `WATCH`. While input is being read, that backlog may still hold the `WATCH` itself, or may not yet hold what follows it.

**Fix.** The gateway notes how much input had arrived at the refusal. Only a `MULTI` before that place aborts. There is no cost.

**Tests.** The two tests of `WATCH` in `tests/cluster/test_gateway_refusals.py` fail on 0.3.0.
