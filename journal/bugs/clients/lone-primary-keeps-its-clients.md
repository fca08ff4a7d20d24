# A lone primary that was cut off kept its clients

A model tester found it.

**How it showed.** A primary had dropped both replicas, and was then cut off. One of them took over. The old primary still named itself in `CLUSTER SLOTS`, and answered `TRYAGAIN` for good.

**Cause.** [A primary that is cut off](../../decisions/a-primary-that-is-cut-off.md) sends its clients to an in-sync replica, and this one had none.

**Fix.** If it hears no node at all, it sends them to any that has not failed, which it lists as a stand-in. That node is beyond the cut, or dead.

**Test.** `test_a_lone_primary_that_is_cut_off_sends_its_clients_elsewhere` in `tests/cluster/test_eligible_copies.py`.

## Cut off with its rack

A primary that still heard some nodes went on answering `TRYAGAIN`. That looks the same as a lost majority with no take-over, where a node that it hears would only send clients back.
So it now probes the voters that do not confirm its rounds, one at a time, and names the first that stays silent for four node timeouts.
A model tester showed that an emptied voter passed for a silent one, and sent clients back. An answer from another node at its address now ends the silence too.

**Cost.** If that voter is dead, and too few are left to declare it FAIL, the shard's clients get a failed connection where they got `TRYAGAIN`. So do those of a primary with replicas.

**Tests.** The test above fails without the fix if the primary has a companion. `Recovery.ALonePrimarySendsItsClientsToNoVoterThatItHears` shows the other half.
