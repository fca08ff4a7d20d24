# A clock that could not be checked kept shards down, or deadlines refused

Model testers found four cases.

| Case | Cause | Fix |
| --- | --- | --- |
| After a restart, the live hosts disagree | A node did not lead without the time | It leads, and refuses only deadlines, as on a last host. `recover` is refused only for a lost roll, whose epochs come from the clock |
| After a restart, a round trip takes over 2 s | The same | The same |
| Two new hosts join a recovered host whose clock is fast | The hosts that the recovery left out still counted, so two of five were no majority | They no longer count |
| A cluster of one host forgets a node, and reboots under a new name | The tombstone's label looked like a second host | A node takes its own last label for its host, and notes the result in its file `time` |

Three tests in `tests/cluster/test_clocks.py` show all but the second case.

**What stays.** In the first two cases, deadlines are refused until the time is known. [No reading is good to a second](../replication/long-round-trip.md) on such a network, and two hosts of four that agree may share one bad time server.

**Cost.** Meanwhile `TIME` and new stream ids follow the node's best guess.

**What failed on the way.** A model tester found that the feed dated writes by the disputed guess, so `restore --until` included later ones. See [that bug](../standby/feed-dates-writes-by-an-unchecked-clock.md).
