# A starved node was promoted, and stayed the primary

**Found by** runs on real machines, where such a primary gave way only after 21 s, and by the simulator's scorecard, in which a starved primary stayed at a peak.

**Cause.** Candidates stood in the record's order, whatever their health. A primary was judged only by echoes. Its bus thread outranks other work and answered those in time, and a shard of two copies has no path to compare them with.

**Fix.** A node judges its own waits for a processor and the lateness of its timers, and says in its probes that it is starved. It then stands last, and is handed no shard. If it leads, a first candidate with ample time on another host takes over by a planned hand-over.

**A first attempt** put that in the node's entry. When all nodes were starved, the gossip raised the traffic by over a half, which `Starvation.AddsLittleTrafficAndARackStillFailsOver` caught.

**Cost.** A field in a probe, which earlier releases ignore. A primary that is starved only by its own load may pass its shard on, and be handed it back by the rebalancer later. Time that a hypervisor takes in slices of under 20 ms is not seen.

**Tests.** The stories of `StarvedPrimaries`, of which three failed for this cause. In `test_starved_primary.py` a real primary that is stopped in bursts gave way after 3 s, and stayed for all of 60 s before.
