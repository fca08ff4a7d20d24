# Each planned stop doubled a node's wait for admission

**Found by** a model tester: over 14 s after five stops.

**Cause.** Any copy that left the record while it was linked began a term of probation, twice as long as its node's last.

**Fix.** A term that began with no sign of slowness ends when the node returns with another copy. An earlier attempt gave such a copy no term at all, but that also let a lent copy straight back in, and a story then missed its broken rule.

**Tests.** `EvictionPolicyTest.HoldsAPlannedStopAgainstNoLaterCopy` and `KeepsALateOneOnProbationThroughARestart`.
