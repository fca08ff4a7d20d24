# What only real machines could say about 0.3.0

Each question was written here before its machines were borrowed.

## 1. Shards of 17 GB

One machine showed a second death costing under a second at 4 GB, but its disk cannot hold three copies of 17 GB and a spare, and its copies share one disk and cross no network. **With one node of 17 GB on each machine, how long do writes stop when a rack and then a second copy die? How long do a restart after a power cut and a rolling restart of seven racks take?**

The smallest cluster for that has twelve servers of the largest size, which is 8 cores and 32 GiB, for three shards and three spares in seven racks, and two generators.

## 2. A rack's loss at 560 and 1,540 nodes

An earlier prototype won on one machine and lost on real ones, and 1,500 nodes saturate one machine's 32 cores in a failover. **With 20 nodes on each four-core server, what does the loss of a rack or a zone cost with the coordinator? And how long do healthy hosts stall?** The second answer decides whether the wait for one silent host may be shortened.

That takes 28 servers, and then 77, with two generators and an observer.
