# A direct client's scan or flush passed over a shard that was down

Bug: 11. A model tester found it.

**How it showed.** With a map from during the outage, redis-py's scan ended normally with 3,975 of 5,000 keys. `FLUSHALL` succeeded, and 1,025 keys came back.

**Cause.** `CLUSTER SLOTS` may have no hole, or redis-py and Jedis do not start, and no dead primary, or node-redis hangs. So a live primary stood in for the shard, at its usual address.
A client that visits every primary then visits that node once, and misses nothing that it knows of. A node cannot tell how old a client's map is; only the address that the client dials can show it.

**Fix.** The stand-in is listed at a second port, where it serves as usual but refuses what is meant for a whole shard. From protocol level 2, nodes gossip that port and all list the same one, since Glide
compares their maps. The design and the tests are those of [the draft of 0.3.0](../../prototypes/draft-0.3.0.patch). Listing another shard's replica would not do, since it answers scans after `READONLY`, and a cluster may have none.

A model tester then found that a stand-in which had become a replica passed a `READONLY` client's scan to its primary, which cannot see the port. It now refuses such commands.

**Cost.** It takes a new setting, `stand-in-port`. Clients must be able to reach that port while a shard is down. Where they cannot, they see what Redis Cluster shows them for a dead primary.

**Tests.** `tests/clients/test_scanning.py`, which replaces a test of the old error with stricter ones.
