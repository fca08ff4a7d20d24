# Two more restarts took the time of one wrong clock

A model tester found both. In each, a clock that was an hour ahead deleted acknowledged holds.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two hosts of three restarted at once, within a second of noting the time | The right clock was 0.8 s behind the noted time, so its reading counted as one that had passed, and the other won | A reading has passed only if it is over a second behind the noted time |
| One node restarted on the last live host, whose other nodes still had the right time | A node asked only other hosts, and with none left it trusted its own clock | It then asks its neighbours, and does not lead until each live one has answered |

**Cost.** In the first case the nodes now wait for a third host.

**What is left.** If one host is left and all of its nodes restart, its clock is the cluster's time. A right clock looks the same there, and waiting would leave no way to recover from one machine.

**Tests.** `test_a_clock_that_is_a_little_behind_the_last_time_is_not_overruled` and `test_a_node_on_the_last_host_learns_the_time_from_its_neighbours` in `tests/cluster/test_clocks.py` failed without the fixes.
A first form of the second failed with the fix too. Its node was killed a second after the cluster had grown from one host, and its saved map still showed one. That window of some seconds remains.

## The last host

**How it showed.** Two hosts of three died in turn. The third's clock was an hour ahead, and all of its nodes restarted. Every hold of ten minutes was gone.

| Option | Verdict |
| --- | --- |
| Do not lead until another host starts | No cluster could be recovered on one machine |
| Let the time stand still at the last that was noted | It serves expired holds, and new holds expire early when the time catches up |
| Carry the noted time over a restart by the boot id and `CLOCK_BOOTTIME`, and count it as confirmed at once | After a long stop it has drifted, and the node would lead by it and tell it to others, though they could be asked. Not built |
| **Carry it, but use it only when no other host is left. After a reboot, refuse what needs the time** | Chosen (D5). Every other start is as before |

Deadlines are refused in one place, before a command's handler, by looking at the keys that it names. Scripts and transactions pass there for each command, and are rolled back.
A cluster that knows the time pays one test of a flag for each command.

Three more holes came to light on the way.

| Hole | Fix |
| --- | --- |
| The recovery of a lost roll leaves each survivor with no roll for a moment, and such a node took its own clock for the cluster's time | Only a node in no cluster does so |
| Forgetting the dead hosts, as the manual advises, made a cluster of one host, which followed its wrong clock at once | Forgotten hosts still count, until `quorate trust-clock` |
| The first tests lost their keys with the fix too. Their saved maps still showed one host, as in the window described above | A node saves its map at once when it learns of a second host |

At first a node also made that save while it was still joining, which is needless, since it saves its map once it has joined. The extra save changed the simulator's timing, and
`Sickness.ASickPrimaryIsReplacedAndComesBack` then took 0.595 s against its limit of 0.5 s, for a lossy primary with seed 4. So that limit does not hold for every order of events. The cause was not traced.

**Cost.** After its last host reboots, a cluster refuses deadlines until a person or another host acts, even if the clock is right.

**Tests.** The last five in `tests/cluster/test_clocks.py`. The simulator has no wall clocks, so this rule has no story.
