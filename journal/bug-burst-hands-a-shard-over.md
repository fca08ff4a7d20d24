# A burst of large writes made a healthy primary hand over

**Found by** the full CI, once the logger drill sent its 1,000 filler values in one burst again. That form had passed seven runs.

**How it showed.** The shard's primary handed over during the burst, with no fault, and the filler got `MOVED`. No write was lost.

**Cause.** It is not traced. The burst may swamp the drill's relay, so that the primary looks slow.

**State.** The bug is open. The drill is back in the form of 0.3.0, which hides it. `prototypes/logger-drill-burst.patch` has the strict form, which has yet to become an expected failure beside the other.
