# With TLS links, nodes that started flooded each other with handshakes

A model tester found it. It is in 1ca9f06 too.

**How it showed.** An idle cluster of 90 nodes on three cores, with `tls replication`, took 33 s to serve after a restart, against 2 s with no TLS. `create` failed, and a rack's return stalled every shard.

**Cause.** A node that may have missed changes of users compares with eight peers. After 100 ms it closed the links that had not answered and dialled eight more, while both ends still worked through the old handshakes.

**Fix.** A comparison whose connection has been taken is left to finish, unless its peer is declared failed or the round is 5 s old. A retry only fills the places of those that ended or never connected, and the round keeps the answers that it has.
Its confirmation still dates from the round's start, so it claims no more than before.

**Cost.** None was seen.

**Test.** `test_a_node_that_starts_does_not_pile_handshakes_on_a_peer_that_is_slow` in `tests/cluster/test_links.py` counted five connections to each peer without the fix.
The model tester's script with 90 nodes, at a raised priority on a busy machine, served after 7.7 s and 2,583 connections. The old code did not serve in 42 s, and made 12,118.
With no raised priority, on cores that were oversubscribed several times, the new code did not serve in 62 s and the old took 55 s. Handshakes still run on the data thread.
