# Memory that others take

**Keys, memory and commands:** Refuse to grow when the kernel has little memory left.

**Problem.** With `maxmemory auto`, a node divides the machine's memory by the nodes that it can count. It cannot see those of other users or ring folders, as in containers with no limit, nor any other program.
Their limits then add up past the machine's memory, and the kernel kills a node.

**Options.** No better count can work across containers. So the node asks the kernel what is left: `MemAvailable`, and each control group's limit less its use, without the cache of files.
Below a reserve of a sixteenth, or 1 GiB if that is less, the node is *short of memory*, and a replica says so in its acknowledgements.

- **Any copy, or all?** A shard refuses for want of disk only when no copy has room, since a copy whose disk fills drops out cleanly. A machine that runs out of memory kills whichever process it likes, often another shard's primary. So one copy is enough.
- **No eviction.** A freed key shows in the kernel's figures only some time later, so evicting until they recover could empty the whole cache.
- **Only with `auto`.** A size that an operator chose stays that size, as in 0.2.1.
- **How often.** Each second, and whenever the data has grown by a 64th of the room, since the neighbours are growing into the same room.

**Limits.** A copy that is loading or catching up still takes all of its shard's data. Another program can take the reserve too.

**Test.** `test_a_shard_stops_growing_before_memory_runs_out` gives nodes a made-up `/proc/meminfo` or control group. No run had a real limit enforced.
