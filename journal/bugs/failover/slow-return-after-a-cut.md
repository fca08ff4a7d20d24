# A gateway resumed seconds after a cut had ended

Bug: 29. A model tester found it.

**How it showed.** Cuts of 1.5, 3.5 and 7 s between a gateway and a primary cost its clients 3, 6 and 10 s. A connection that a firewall had forgotten cost 10 s or more.

**Cause.** TCP doubles its wait after each lost packet, at both ends, and the gateway waited for it.

**Fix.** A link that owes a reply and is silent gets a blank line, which the node's kernel acknowledges whatever the node is doing. If the kernel has had to send again and has had no acknowledgement
for 200 ms, at two looks in a row, the link is stalled. The gateway then dials the primary every 100 ms, and replaces its stalled links when one of those connections is answered.
The idea is that of [the draft of 0.3.0](../../prototypes/draft-0.3.0.patch), which judged after 55 ms. A delayed acknowledgement can take that long.

Closing a link after a short silence would close it for every slow script. Closing it while the path is still cut would leave the new dial to TCP's own first retry, after a second.

**Cost.** A node with blocked clients gets a blank line from each gateway every 400 ms. A subscriber's links are left to TCP, since replacing them would lose messages. Behind a proxy that acknowledges everything, only `--hold-time` applies.

**Tests.** `tests/cluster/test_gateway_paths.py`. The simulator's stalled wires are replaced too.
