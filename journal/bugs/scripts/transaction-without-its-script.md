# Half a transaction ran for lack of its script

Bugs: gateway-evalsha-noscript-after-abort, J26, and the pipelined `EVALSHA` of 16. Model testers found them.

**How it showed.** After an aborted `WATCH`, or a `SCRIPT LOAD` while a shard was down, `EXEC` gave `[NOSCRIPT, OK]`.

**Cause.** The gateway noted that a shard had a script when it queued the command. `SCRIPT LOAD` left out a shard that was down, and nothing made up for it.

**Fix.** Only a reply shows that a shard has a script, and an error takes the note back. In a transaction, a script that came by `EVAL` always goes with its body. The gateway keeps a script
whose load missed a shard. None of that helps a client that moves to another gateway, so the node also aborts a gateway's transaction that names a script which it lacks (`GATEWAY EXPECT ... SCRIPTS`).
Failing `SCRIPT LOAD` while a shard is down was rejected, since redis-py could then run no new script on the healthy shards.

A model tester found that one refused `EVAL` then made every `EVALSHA` of a user without that right fail. `NOPERM` and `EXECABORT` now end the rewriting. A user who loses the right later can still get one such error for each script.

That was too wide: any aborted transaction or forbidden key gave all of the user's clients `NOSCRIPT`. Only a `NOPERM` that names `EVAL` or `EVAL_RO` counts now, also one given as a transaction is queued.

**Cost.** Transactions carry their scripts' bodies. A transaction with an unknown hash gets `EXECABORT`, where Redis runs the rest.

**Tests.** `tests/cluster/test_gateway_scripts.py`.
