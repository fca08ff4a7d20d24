# A lone primary that was cut off kept its clients

A model tester found it.

**How it showed.** A primary had dropped both replicas, and was then cut off. One of them took over. The old primary still named itself in `CLUSTER SLOTS`, and answered `TRYAGAIN` for good.

**Cause.** [A primary that is cut off](a-primary-that-is-cut-off.md) sends its clients to an in-sync replica, and this one had none.

**Fix.** If it hears no node at all, it sends them to any that has not failed, which it lists as a stand-in. That node is beyond the cut, or dead.

**Still open.** If it hears some nodes, as when its whole rack is cut off, it still answers `TRYAGAIN`. That looks the same as a lost majority with no take-over, where another node would only send clients back.

**Test.** `test_a_lone_primary_that_is_cut_off_sends_its_clients_elsewhere` in `tests/cluster/test_eligible_copies.py`.
