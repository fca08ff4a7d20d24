# After a restart, one rack's slow clocks outvoted the right ones

A model tester found it. It was a regression of the [last mend of disputed times](../clocks/disputed-time.md).

**How it showed.** Of nine hosts, three started an hour behind, with two right ones. All five led by the slow time. A hold of ten minutes vanished as soon as the other four started.

**Cause.** Clocks that were ahead counted for nothing against most of those that had answered, though those were only a third of all hosts. A guess was also taken when it was known to have passed.
A sibling, from reading: a rack that started alone took its own time for one that had passed, and then overruled right clocks with it.

**Fix.** A guess overrules clocks that are ahead only if half of all hosts back it, so it is wrong only if half of all clocks are. Such a guess confirms the time, and no lesser one counts as a time that has passed.
A guess that is earlier than the time in the node's folder is never sound, until most hosts confirm it.

**Cost.** After a restart of all nodes with under half of the hosts right, one clock that is ahead makes the nodes wait, as one that is behind already did. No fix of that wait is possible:
three slow clocks and two right ones give the same readings as three right ones and two fast ones, after an outage that is shorter by the difference.

**Tests.** `test_three_slow_hosts_and_two_right_ones_restart_before_the_rest` in `tests/cluster/test_clocks.py`, and `MedianClock.UnderHalfOfAllHostsOverruleNoOne`. The first failed without the fix.
`test_one_wrong_clock_ends_no_failover_while_half_of_the_hosts_are_gone` guards the earlier mend, which had only a model tester's script.

**What failed on the way.** At first a node with such a guess only trusted itself, and told no one. That last test then failed in 7 runs of 20, whenever the heir was the node that had restarted with the wrong clock.
