# While one of three hosts was down, a slow clock dragged the cluster's time with it

A model tester found it, in the fix of fault 6.

**How it showed.** With one host down and another's clock running slow, the cluster's time fell 2.5 s behind, and status blamed the good host. When the third returned the time jumped, and a hold of 2 s lasted 0.11 s.

**Cause.** Of two readings that agreed with the last estimate, a node always took the earlier. So it followed the slow clock in small steps, until the good one was the one that disagreed.

**Fix.** The estimate stays where it is while it lies between the two middle readings, and so runs on the node's monotonic clock. The clock that strays is then the one that is left out.

**Cost.** With an even number of hosts, nodes' estimates may differ by as much as the two middle clocks do, and by half a second at most. A host whose monotonic clock strays too cannot tell, while only one other answers.

**Test.** `MedianClock.AClockThatStraysSlowlyDragsNoOneWhileAThirdHostIsDown` failed without the fix.
