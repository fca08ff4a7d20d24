# A gateway admitted clients with no password after a lock-down

Bug: gateway-admits-strangers-after-a-lock-down. A model tester found it.

**How it showed.** For 10 s after an open cluster got its first password, a new client of a gateway could read and write with none, and it kept that access.

**Cause.** The gateway trusted for 10 s the verdict that the nodes need no password. The new client then shared the link of an earlier one.

**Fix.** A node is asked for each new client, as it already was for each login. An idle link does that with `RESET` and `HELLO`. Clients that ask at the same time share one question.

With these questions the gateway's simulator found a crash. A check that began after a node had pushed its own shard, and before the first whole map, looked up a home shard that did not exist yet. A login with a password could do the same. It now asks any node.

**Cost.** The first command of a client with no login takes one more round trip. If the gateway reaches no node, that command gets `TRYAGAIN` after `--hold-time`, even if it is `PING`.

**Tests.** `test_no_new_client_gets_in_once_an_open_cluster_has_a_password`, and the simulator's first seeds for the crash. One test sent `PING` on a new connection while its only node was paused, merely to let the gateway take a turn. It now uses a connection that it already has.
