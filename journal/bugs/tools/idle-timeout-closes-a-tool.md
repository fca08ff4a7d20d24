# `idle-timeout` closed the connections of `quorate user`

A model tester found it.

**How it showed.** With `idle-timeout 1s` and one paused node, `quorate user` failed on a cluster that was otherwise healthy.

**Cause.** The tool opens a connection to every node first and keeps them, since it may change its own password. They lay idle for the 2 s that it gave the paused node, and the others closed them. `set`, `reload` and the fence of a migration share that code.

**Fix.** A connection that has sent a `QUORATE` command for the agent is an operator's, and is not closed for being idle, as a gateway's link is not. Connecting again would not do, because the password may be gone by then.

**Cost.** A program that polls `QUORATE STATUS` and leaks connections keeps them.

**Test.** `test_idle_timeout_spares_a_tool_that_waits_for_a_paused_node` in `tests/cluster/test_revocation.py` failed without the fix.
