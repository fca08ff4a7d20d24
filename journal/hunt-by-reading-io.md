# A hunt by reading: io_uring, TLS and the last changes

The earlier hunts had not read the io_uring code or direct writes, and had not checked OpenSSL against its manual. This one did, and
[the assumptions](assumptions-checked.md#io_uring-direct-writes-tls-and-rediss-formats) have a table of their own. It then read each change of the round's last two hours,
since those get the least testing.

## What was found

| Fault | How it showed | Fix |
| --- | --- | --- |
| With io_uring, bytes could be sent twice | The owner of a broken stream was told before the turn's other writes had been counted. If it then sent a large message on another stream, bytes that had just left were repeated | All writes are counted first (c6a1cf9) |
| An idle TLS connection kept room for its largest message | OpenSSL's memory buffers never shrink, and no limit counted them. See below | A session has a BIO of its own |
| Outgoing TLS did not send the server's name | By reading. A proxy in front of several servers chooses by that name | The tools and the gateway send it, unless the host is an address |
| A gateway's subscriber lost messages with no fault | In 6ed58ef, a second feed that joined ahead of the first made the first one's messages look late. 13 of 450 new subscribers of a busy channel had a gap, of up to 90 messages | A new feed leads only once it has overlapped (2d40ee3). The same run gave 0 of 450 |
| A revoked password went on working at a gateway | In 6ed58ef, it outlived `CLIENT KILL USER` and `ACL DELUSER` | Nodes can end such a login (2d40ee3) |

### Idle TLS connections

500 clients each read one value of 300 KB from a node, and then stayed idle. The node's resident memory grew by 285 KB for each of them, and now grows by 18 KB.
That is one run each, on a busy machine.

Replacing the memory buffers whenever they were large and empty would have been a smaller change, and was not built. The session's own BIO reads straight from the
bytes that arrived and appends straight to its output, so there is no buffer to shrink, and one copy fewer each way. `tests/unit/net/tls_test.cpp` counts OpenSSL's allocations:
after 256 KB each way, a pair of sessions kept 1.3 MB, and must now keep under 4 KB.
