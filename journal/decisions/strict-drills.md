# The drills could not see a log that never syncs

**How it is tested:** Cut the drills' power under a drive that loses its cache.

A model's review of the checks found these gaps. The drive, the sick drills' limits and their tests come from [the draft of 0.3.0](../prototypes/draft-0.3.0.patch).

**A log that never syncs.** A server with `RWF_DSYNC` cleared passed every drill. The power cut came from a preloaded library, which cannot see io_uring, so it tore only what the node itself had noted as unsynced.
For the same reason, drills with slow or full disks ran with direct I/O off.

Each node now gets ext4 on a loop device over one file, which a process of the drill serves through FUSE. The loop device turns each flush into an `fsync` of that file, and a cut loses some or all of the sectors that were not flushed.
A plain loop device would keep a direct write that was never flushed, and a count of flushes would not show that they come first.
Two broken switches drop the sync of each path, and `test_a_server_whose_log_never_syncs_is_caught_at_once` shows that `power-cut` catches each on its first seed.

**Load.** The real server ran the drills at 1,500 requests a second, at which a broken one often passed. Both now get 10,000 from eight clients. The sick drills stay at 1,500, since they measure latency.

**Sick machines.** These drills printed times and asserted none, for 3 of the 12 ailments. They now play all of them for both roles, after 1.5 s and after 4 s of calm, and assert when the node leaves and the latency afterwards.
The limits rise with the waits that a sound shard sees meanwhile, so they prove less on a busy machine.
The draft's limits failed twice in three runs at a load average of 100: a stuttering replica stayed, where writes at sound shards often took 32 and 40 ms. The manual says that it may from 20 ms on.
The draft had allowed twice the answer time at which the nodes' bar reaches an ailment's delay. The drill now allows that time itself, and counts a burst of noise.

**Reports of damage.** After a drill had spoiled a node's folder once, it cleared every later report of damage at that node. Each spoiling now excuses one report.

**Cost.** Drills with disk or power faults need root, FUSE and loop devices.

**Upgrades.** The tests of upgrades used the same objects with two functions replaced. `make upgrade-test` now builds 1ca9f06 from the repository's history and runs them from it, with a rack killed halfway and a gateway of each release.

**The checker gave up.** At the higher load, two drills through a gateway failed in one run of four with "the search gave up". Dozens of reads of one key overlapped, and the search tried every subset of them.
It now places at once a read that fits and changes nothing. `Linearizability.ManyReadsAtOnceDoNotExhaustTheSearch` failed without that, and the verdicts still match the exhaustive search.

**A killed drill could hang for good.** Once, a drive's process was the last to leave the drill's mount namespace, and so unmounted a disk that only it could serve. It could not be killed.
Drives now leave that namespace as they start. Sixty drills that were killed at random moments left no process. That is only a script's check, and the old code was not run through it.
