# A gateway ignored bans on the commands that it answers itself

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** A user who might run only `GET` got answers to `PING`, `ROLE`, `CLIENT LIST` and `STALEREADS`. A ban on `MULTI` alone was ignored too.

**Cause.** Only nodes knew rights, and these commands reached no node.

**Fix.** A login is accepted only with the list of its user's denied commands. One check in `Clients::dispatch` covers every command that is not plainly forwarded, so a new handler cannot skip it. Nodes push a change of users, after which the gateway asks again.
Asking a node for each `PING` was rejected by reading, since `PING` must not wait for a shard.

**Cost.** `GATEWAY DENIED` and the push `users` are new in level 4. A user's first login, each refusal, and the first such command after a change of users take one more round trip. They wait up to 2 s if the shards are frozen.

**Tests.** `tests/cluster/test_gateway_rights.py`.
