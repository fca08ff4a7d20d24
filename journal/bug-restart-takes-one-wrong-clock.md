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
