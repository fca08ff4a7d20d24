# A gateway ran a script that had been flushed, or had never run

Bug: gateway-runs-a-script-that-was-flushed, and three leads. Model testers found them.

**How it showed.** After `SCRIPT FLUSH` through one gateway, `EVALSHA` through another ran the script. So did an `EVALSHA` after a discarded `EVAL`. `SCRIPT EXISTS` gave 0 for a script that would run, and a user who had lost `EVAL` got `NOPERM` for an `EVALSHA`.

**Cause.** The gateway sent its own copy of a script as an `EVAL` to any shard that was not known to have it, and in every transaction.

**Fix.** Before it sends that copy, the gateway asks `SCRIPT EXISTS` at the request's shard and at one that had the script, or at all shards if it knows of none. If all say no, the request goes by its hash. A count of flushes at each shard was rejected by reading, since it would change the stored format.

[A later fix](gateway-guesses-where-a-script-is.md) covers a silent shard and a slot that moves.

**Cost.** The first `EVALSHA` of a script at each shard takes one more round trip, and up to 2 s while the other shard is frozen. A transaction whose shard has evicted the script gets `EXECABORT`.

**Tests.** Three new ones in `tests/cluster/test_gateway_scripts.py` fail on 0.3.0.
