# A node led by a time that too few hosts backed

A model tester found three faults in the fixes of wrong clocks.

| Bug | How it showed | Cause |
| --- | --- | --- |
| unconfirmed-node-falls-back-on-its-wrong-clock | Of three clocks, one was an hour ahead and two were 0.3 s apart. When one of those died, or its answer was lost, the wrong host deleted its shard's holds | No two agreed to within 250 ms, so no node ever confirmed a time, and each guessed afresh at every answer |
| half-started-cluster-leads-by-a-wrong-rack | After a restart, three wrong hosts and two right ones of nine led by the wrong time | Any three readings were taken to tell the time, however they disagreed |
| long-round-trip-means-no-primary | With a round trip over 500 ms no restarted node ever led. It was a regression | Slow answers were all thrown away |

**Fix.** A time is confirmed once the median of all hosts is known to within a second, whatever the absent ones would say. Short of that, a node leads only if every host has answered, or if no reading disputes its guess
but with a time that is known to have passed. A node that has had a sound guess keeps it until it has another. A node that may not lead yet takes an answer of up to 2 s, if that bears its own clock out.

**Cost.** After a restart of all nodes, a cluster with a wrong clock may wait for more hosts than before. On so slow a network, a clock that is wrong by less than the round trip is not noticed, and with a round trip over 2 s nodes still do not lead.

**Tests.** `test_a_wrong_clock_does_not_win...` and `test_three_wrong_hosts...` in `tests/cluster/test_clocks.py`, and `MedianClock.ADisputedGuessNeedsMostOfAllHosts`. Without the fix the first lost its key in 2 runs of 2, and the second in 1 of 2.
A first form of the second, with five hosts, showed nothing, since the old code waited for another reason. The slow network has only the model tester's script. All three scripts pass.

**What failed on the way.** At first any reading that disputed the guess made a node wait. A model tester showed that one clock that was 2 s ahead then stopped a restart of three hosts of four,
and ended the failovers of a running cluster in which half of the hosts were gone. Clocks that are ahead of most readings no longer count against the guess, and a node that has had a sound time
knows that it has passed. A clock that is behind can still make such a restart wait, since it looks like a right one beside a wrong rack.
`test_a_clock_that_is_ahead_and_a_dead_host_do_not_stop_a_restart` failed without this. The running cluster has only the model tester's script.
