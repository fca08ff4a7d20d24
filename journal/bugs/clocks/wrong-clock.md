# One machine's wrong clock deleted its shard's keys

**Found by** a model tester (fault 6). With one replica's machine an hour ahead, a hand-over to it deleted every 30-minute hold of its shard, and status said that nothing was wrong.

**Cause.** A deadline is an absolute time, and was set and judged by the wall clock of whichever node led. A machine that is behind does the same harm later: the deadlines that it sets
have passed for its successor. Stream ids, `ONCE` tokens, fields' deadlines and `TIME` read the same clock.

**Fix.** They all read the cluster's time, which is the median of the hosts' clocks, and status names a host that is over a second off. The code comes from the unlanded draft of 0.3.0.
Only nodes of protocol level 2 are asked, so it takes effect as they are upgraded. `TIME` no longer shows a machine's own clock, so `INFO` has `machine_time_usec`, by which the audit checks that its step took.

**Test.** `tests/cluster/test_clocks.py`, which fails on 0.2.0, and `median_clock_test.cpp`.

## Options

| Option | Verdict |
| --- | --- |
| Refuse to promote a node whose clock is off | Serving would wait for clocks, and a primary's own clock can step too |
| Carry the primary's time in the stream | Follows a primary that is wrong from the start, does nothing for a lone copy, and needs a new effect |
| Stamp every datagram's header | A paused process reads stamps that are seconds old, and cannot tell |
| Each node asks every host, regularly | 84,000 questions a poll at 1,500 nodes on 56 hosts |
| **Ask three hosts every 10 s, and all of them if any disagrees** | Chosen. A healthy node sends and gets 0.6 datagrams a second |

These were weighed on paper. The rules of the chosen one each answer a case that a plainer rule got wrong:

- **The estimate is an offset from the monotonic clock.** So a step of the machine's clock does nothing, even on a node that is cut off.
  A step also starts a poll, which is how a machine that was suspended catches up.
- **It moves only as far as a majority of all hosts has moved.** The median of the answers so far is not enough: a node's own rack answers first,
  and a rack may share a bad time server.
- **Within 100 ms of the estimate, the machine's own clock is used.** NTP is better than one round trip, and a healthy cluster answers exactly as before.
  It is a clamp and no switch, so a drifting clock causes no jump. [A later fix](wrong-clock-misdates-writes.md) narrowed it.
- **A node that starts takes the time from the first peer that has it.** That answer comes sooner than a ballot can make the node a primary.
- **If all have just started and two hosts disagree,** the earlier clock wins, since it expires nothing early, unless it is before the time
  last noted in the file `time`. No node leads by that guess, as the last section explains.

A cluster on one machine has one clock, and follows it. The simulator has no wall clocks and leaves this part idle. `tests/cluster/test_clocks.py` gives each
host a clock by a preloaded library.

A second model tester started a node with a wrong clock 14 s before its network. Its polls had grown 10 s apart, so it led by its own clock and deleted all 500 holds. While no host has answered it, any news now starts a poll
(`test_a_lone_copy_with_a_wrong_clock_hears_no_one_at_first`). The same model tester's other form, in which the wrong host is back 14 s before the rest after a restart of all, then lost nothing in 15 rounds.

## A node waits for the time before it leads

Two holes were left. Nothing waited for the first answer, so a ballot could outrun it. And two hosts that restarted together took the earlier clock, even if that was the wrong one and only
behind by less than the outage. Every deadline that was set meanwhile passed as soon as the clock was set right.

A node now stands only when one wrong clock cannot have misled it: a peer has the cluster's time, or most hosts agree. Failing that, every live host must have answered: three or more, two that are within a second,
or two of which one is before a time that the cluster had passed. It does not wait if no other host is alive, or if its cluster has two hosts that have never agreed. `quorate recover` can still revive a shard.

**Cost.** If a cluster of two hosts restarts with its clocks over a second apart, its shards stay down until the wrong one is set right. One clock that is ahead looks the same as the other being behind.

**Test.** `test_two_hosts_restart_and_one_is_behind_by_less_than_the_outage` loses its key without the fix. Its first form had three hosts, and never showed the bug: the voters need the third host for a cold start anyway.

A model tester then restarted a rack with a wrong time server before the others. Three hosts that agreed had been enough to confirm a time, however many there were, and that rack's primaries deleted
a third of all holds. Only a majority confirms one now, so after a restart of all nodes each asks every host. `test_three_hosts_with_one_wrong_time_restart_before_the_rest` shows it.
