# A gateway ran requests that were pipelined behind one that it had refused

Bugs: gateway-runs-a-pipeline-behind-its-refused-writes, gateway-keyless-requests-overtake-a-refusal, and the gateway's half of transaction-refused-for-its-publish-is-overtaken. Model testers found them.

**How it showed.** After a long outage, the first 64 of 1,000 `RPUSH` commands got `TRYAGAIN` and the rest ran, so a retry put the older writes last. At a full shard, a flush or a script with no key overtook a refused write, or was overtaken.

**Cause.** Only `OOM` reached the input that the gateway had yet to parse, and only for requests with a key.

**Fix.** `Sender::give_up`, which ends every request that the gateway refuses, now tells the client's `Refusals`, formerly `NoRoom`. A flush or a script with no key counts for every slot. A transaction that is refused for its `PUBLISH` counts for its own.
A first version also refused a read behind `NOREPLICAS`. An older test demands that such a read is answered, so it still is.

**Cost.** A request can get `TRYAGAIN` after its shard is back, if it had arrived before an earlier one was refused.

**Tests.** `tests/cluster/test_gateway_refusals.py`.
