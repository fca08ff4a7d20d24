# Storms of connections

**Replication and the request's path:** Shake hands on other threads, latest first.

**The problem.** A model tester let 15,000 TLS clients dial a node at once, each giving up on a step after 2 s. Only 1,768 were in after 40 s, where patient ones needed 21 s, and Valkey let in 596.
The accept queue held more than 2 s of handshakes, so the node greeted clients that had left. Plain clients took 8.7 s, of which `COMMAND` was 80%.

| Step | Result, with `bench/storm` |
| --- | --- |
| Make the reply to `COMMAND` once | 15,000 plain clients in 2.25 to 2.43 s, against 5.30 to 7.03 s. Three alternating runs on a quiet machine |
| Handshakes on up to four threads, the latest hello first | On P-384, 7,047 to 13,241 impatient clients were in after 14 s, against 374 to 432. Connected clients' p99 was still 101 to 367 ms, since thousands of open streams closed at once. The same runs |
| Waiting clients stay bare sockets in the listener, and two are let in each turn | Chosen. On P-256 and a busy machine, one run each: all 15,000 in 11.5 s with a p99 of 49 ms, and patient ones in 7.7 s with 33 ms |
| Close a client whose hello is over 500 ms old | Not built. A patient client would get an error. Taking the latest first needs no such limit |
| Session tickets | Not built. After a failover a client dials another node, which would need the first one's key |

The aims of a p99 under 20 ms, and of no loss against patient clients, were not shown. The Python clients use more processor time than the node, and each redial costs them a new key.
Connections from beyond four fifths of the descriptor limit skip the listener's queue, and their handshakes are taken in order.
