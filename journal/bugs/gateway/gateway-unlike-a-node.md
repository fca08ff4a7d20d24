# A gateway treated closing and blocked clients worse than a node does

Bugs: the gateway's part of 16, gateway-half-close-refuses-on-healthy-shard and gateway-sigterm-drops-replies. Model testers found them.

| How it showed | Cause | Rule now |
| --- | --- | --- |
| `BLPOP` on a full list gave nil after a half-close | The wait was ended before the node had read the command | It is ended once the node has answered the `GATEWAY PLACE` that goes before it |
| `WAIT` gave 0 after a half-close | It was ended unsent | It has a second to be answered |
| Blocked clients lost their order after 20 s | Each new send went to the back of the queue | It names its old place |
| After a half-close, a request that needed a new link was refused | A dial counted as a wait | It has a second of its own |
| A stopping gateway lost replies of writes that had run | It took "in the kernel" for "delivered", and a reset discarded them | It closes only when the client has acknowledged all, or has taken nothing for `--hold-time` |

**Cost.** One more small command with each blocking command.

**Tests.** `tests/cluster/test_gateway_like_a_node.py`.
