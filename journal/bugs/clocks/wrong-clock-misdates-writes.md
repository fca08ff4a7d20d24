# One wrong clock misdated its writes by 100 ms

**Found by** a model tester. With one clock of nine 0.3 s off, `restore --until` lacked 100 ms of earlier writes, or had 100 ms of later ones.

**Cause.** A node used its own clock, clamped to within 100 ms of the median. So every wrong clock kept 100 ms of its error.

**Fix.** A node uses its own clock within 10 ms of the median, and the median alone from 20 ms on. Between the two the own clock's share fades, so a drift causes no jump.
That alone would have harmed right clocks: three hosts of one bad rack could move an estimate by 250 ms, if a poll asked only them. A move of over 10 ms now needs most of all hosts.

**What remains.** A clock that is under 20 ms off misdates by up to 10 ms. An estimate can also be off by a poll's delay in one direction, until the next poll.
No exchange of messages can tell a clock that is off from a path that is slower one way, so no cluster can date a write more exactly than that.
The 10 ms are a choice, and were not measured. With none, the time of a healthy node would step back and forth with each poll's sample of hosts.
To hold each write for the uncertainty, before it is dated and again before its reply, would keep the promise at 20 ms a write. That was not built.

**Tests.** `test_a_wrong_clock_has_no_say`, `ClusterTime.TheSayOfAMachinesClockFadesWithNoJump` and `MedianClock.ARackThatIsALittleOffMovesNoOneByAnsweringFirst`.
A restore now [states its bound](../../decisions/bounding-the-time-of-a-restore.md).

**Cost.** A poll asks all hosts, up to 64, once two clocks differ by 10 ms. Before, that took 250 ms. While half of the hosts are down, an estimate that is over 10 ms off is not corrected.
