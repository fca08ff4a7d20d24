# A copy was admitted just as it discarded its data

**Found by** the simulator (fault 4, seed 5501007510). It was the third race of its kind.

**Cause.** Each earlier race had been closed by a wait of its own. In all of them the node's entry asked for a shard while an order that could destroy the copy was still in the queue to the data thread, or in force there.

**Fix.** The copy reports how many such orders it has obeyed. While any could still take it away, the entry does not ask for the shard, so no primary admits it (S17). The special wait for a discard is gone. This comes from an unlanded draft.

That draft had one more failing seed, in which a node was called and sent away within 50 ms. Seeds do not carry over to other code. By reading, a node that was released and called back between two turns kept its View, and so was never bound to its shard again.
It could then leave without asking. Every View now binds it, changed or not. Whether that was the draft's seed is not known.

A node that learned of its shard's retirement while a claim of its own was unsettled also built a View from an empty record. That came from reading, and is guarded without a test.

**Tests.** `models/discard.pml` (`BREAK_S17_OBEYED`, `DRAFT_S17_DEPARTURE`), and two stories in `tests/sim/stories/membership_test.cpp`.
