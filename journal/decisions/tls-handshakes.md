# A TLS connection's first reply, and certificates that fail quietly

**Replication and the request's path:** Acknowledge the end of a handshake at once.

## The first reply

A client without `TCP_NODELAY` waited 48 ms for its first reply, against 2.5 ms at Redis. TLS 1.3 ends with a message from the client. The node sends no session tickets, so nothing
answered it, the kernel delayed its acknowledgement, and Nagle's algorithm held the request until then. Redis escapes by sending tickets. The node now sets `TCP_QUICKACK` once, when the
handshake ends with no request behind it, which costs one system call and no ticket. It also builds its chain once, where OpenSSL did so in every handshake.

`bench/connections`, on a busy machine:

| | First reply, ms | Connections per CPU-second |
| --- | --- | --- |
| Plain: Quorate, Valkey 9.1, Redis 8.8 | 0.09, 0.09, 0.10 | 30,000, 24,800, 25,600 |
| TLS: Quorate at 56c292e | 48 | 365 |
| TLS: Quorate now | 6.0 and 7.0 in two runs | 400 |
| TLS: Valkey 9.1 and Redis 8.8 from conda-forge, with their own OpenSSL settings | 2.7 | 1,220 |
| TLS: that Valkey with the system's OpenSSL settings | 5.8 | 460 |
| TLS: Debian's Redis 7.0, with the same OpenSSL as Quorate | 6.0 | 350 |

So with TLS the node is level with its peers under the same settings, and not ahead. The factor of three was first blamed on static linking, wrongly. A profile put 73% of the time in
one key exchange on P-384, which this machine's `openssl.cnf` prefers and for which OpenSSL 3.0 has no fast code. The node could choose its own curves, but they are the administrator's
policy, so it does not.

Later runs on an idle machine still showed the node at a quarter of the peers' rate, so `bench/connections` got `--curve`, with which the client offers only one. At dfac7d1, in three runs on an idle machine:

| Curve | Quorate: first reply, ms | Valkey 9.1 | Quorate: connections per CPU-second | Valkey 9.1 |
| --- | --- | --- | --- | --- |
| P-256 | 1.8 (1.7-2.3) | 2.1 (2.0-2.5) | 1,690 (1,560-1,910) | 1,200 (1,170-1,380) |
| P-384 | 8.5 (8.5-9.9) | 8.0 (7.3-8.6) | 270 (240-300) | 330 (330-330) |

So the curve is nearly all of the gap. On the same one, the node has 1.4 times Valkey's rate at P-256, and 0.8 times at P-384. Neither is the aim of twice.

## Certificates

A node whose certificate had expired, or lacked `clientAuth`, never got in sync, and nothing said why. Refusing to start was turned down: such a node can still vote, and its certificate
may rightly come from another authority than its peers'. So it checks its own certificate as a peer would, and reports that, and each failed link, as a problem. The commonest cause, renewed
files that were never loaded, is gone, since the files are loaded again when they change.

The warning comes 14 days ahead, but no sooner than the last quarter of the certificate's life. Otherwise one that lasts a day would always be a problem.
