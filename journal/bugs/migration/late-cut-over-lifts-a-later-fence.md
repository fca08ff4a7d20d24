# A cut-over that woke late lifted a later one's fence

**How it showed.** A model tester froze a migration just after it had fenced Valkey, and cut over with another. The first woke, failed, and lifted the fence, so both sides took writes. A Quorate source had the same fault.

**Cause.** A fence did not say whose it was.

**Fix.** On Redis and Valkey the fence's number has one of 1,000 marks, and a run that finds a fence marks it anew. On Quorate a run goes by the setting's version. Redis cannot change a setting on a condition, so a run reads and sets the value in one packet, and puts back one that it did not expect. A run that freezes between its read and its swap thus lifts another's fence for one exchange.

**Cost.** `quorate unfence` of 0.3.0 lifts a marked fence, but could set `min-replicas-max-lag` to 0, so [the mark has moved](old-unfence-turns-off-min-replicas.md).

**Tests.** `test_a_cut_over_that_wakes_late_leaves_a_later_ones_fence`, in both directions.
