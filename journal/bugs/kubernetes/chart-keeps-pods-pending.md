# The chart kept pods from restarting

**Found by** a model tester.

**How it showed.** After a machine died, a machine joined in a new zone, or the release shrank, replaced pods stayed `Pending`.

**Cause.** The spread over zones was strict, while each volume ties its pod to one zone.

**Fix.** Every spread is `ScheduleAnyway`.

**Test.** `tests/kubernetes/test_scheduling.py`.

**Cost.** An install into a zone that has no room now gives unequal zones, where it gave pending pods.

Two of the tester's three scripts now pass. The one that shrinks can no longer judge, since its stand-in kubelet runs no job, and a shrink now waits for the guard's.
