# A gateway stayed with a recovered cluster that served nothing

A model tester found it.

**How it showed.** A spare and a gateway were cut off together, and `recover` was run at the spare. The real cluster went on, but the gateway gave errors until it was restarted.

**Cause.** The nodes [ignore a recovery that serves no slot](../recovery/abandoned-side-goes-on.md). The gateway followed any.

**Fix.** A link that meets a later cluster id asks for that node's map, and the gateway follows only if some shard there is not down.
Letting it go back would be unsafe: a gateway that lost touch with the survivors would then write to the side that was left out.

**Cost.** While every shard of a recovered cluster is down, the gateway's errors do not say why. Its log does. After going back on a recovery that did serve, gateways must still be restarted.

**Test.** `test_a_gateway_does_not_follow_a_recovery_that_serves_nothing` in `tests/cluster/test_gateway_paths.py`.
