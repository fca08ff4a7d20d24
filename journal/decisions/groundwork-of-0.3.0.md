# The groundwork of 0.3.0

**How it is tested:** Compile files together, drop protocol level 1, and part the manual.

## Builds

**Problem.** A cold build of the programs took 28 minutes of processor time, mostly on headers.

**Options.** The draft compiled about eight files together, and renamed each file's `kCommands`, `kGroup`, `kRules` and `parts_of` by macros. Those macros also caught `Detail::kCommands` in the simulator.
So the names now differ in the source, and there are no macros. All clashes were found at once by compiling each whole folder as one file, since the groups change as files are added.
The old release's build keeps the macros, because its source cannot change.

**Result.** One cold build of both programs on 32 idle cores took 60 s, and 14.0 minutes of processor time. `quorate` went from 97 MB to 34, mostly by compressed debug sections.

**What it cannot see.** A missing include, of which two landed within the hour. So the ThreadSanitizer build compiles each file alone.

## Protocol level 1

The code for running beside 0.2.0 is gone. A stored roll keeps its level 1 until the next renewal, and counts as level 2 meanwhile. Raising it on the disk would have kept the node from going back to 0.2.1 in a cluster that is still at level 1.
Stored entries keep their level too, so that a node can name whom to upgrade or forget.

**What failed.** At first a node barred itself on hearing any node of level 1. A model tester started one spare on 0.2.0 by mistake in a full stop, and every node that heard it stayed barred.
Nodes of 0.2.0 and 0.3.0 refuse each other anyway. Only a node of 0.2.1 at level 1 goes on hearing a newer one, so only that bars a node now. No test in CI runs a real 0.2.0.

## The manual

The operator's pages had about 38,000 words beside the command reference, and have about 21,000. Measurements, test methods and the rarer rules moved to `docs/dev/`, mostly word for word.

## The main job afterwards

`TMPDIR=/dev/shm bench/failover --shards 180 --racks 7 --hosts 10 --rate 20000 --keys 100000 --repeats 1 --seconds 20`, with `--fault kill-rack --fault pause-primary` twice, ran once on 32 otherwise idle cores.
That is 540 nodes with little data and their folders in memory, before the last change to a lone primary's commit mark.

| Fault, for 20 s | The worst shard's write outage | When the nodes return |
| --- | --- | --- |
| A rack is killed | 317 and 237 ms | 465 and 485 ms |
| A primary is paused | 437 and 305 ms | Under 20 ms |

The load found no lost write, stale read or impossible answer, and read 241,644 keys back. 157 requests timed out or were in doubt. No history was checked for linearizability.
