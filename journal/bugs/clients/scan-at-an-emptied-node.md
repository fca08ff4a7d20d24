# A scan by an old map missed a shard at an emptied node

**Found by** a model tester.

**How it showed.** A primary's folder was emptied, and the node joined another shard. An idle redis-py client then listed half of 1,500 keys, with no error.

**Cause.** A node kept its past in its own folder, but a client's map names an address.

**Fix.** From level 4, a shard's record lists hashes of the addresses from which it has been led. The ballot that begins a tenure adds the address, so no map can name a primary that the record lacks. A node covers every shard that lists its address.

**Cost.** A record grows by about five bytes for each address, up to 64. So does the motion that adds one. `KEYS` at such a node repeats the earlier shard. The 65th address makes a record forget the first.

**Tests.** The two `test_a_node_that_restarts_and_...` in `tests/cluster/test_moved_scans.py`, with `emptied`.

**What failed on the way.** A first version made every record and motion longer. `Relays.KeepARackLossWithinASlowNetwork` then missed its bound, and two other stories took other courses. Empty lists are now left out of the encoding.
One of those courses showed a weakness that is still there. With two zones cut apart, a shard may first try a spare in the zone that it cannot reach, and its outage then lasted 7.6 s.
