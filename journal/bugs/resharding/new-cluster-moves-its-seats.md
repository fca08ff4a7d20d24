# A new cluster changed its voters with no fault

**Found by** a model tester who ran `make cluster-test` six times. Two runs failed, each after a renewal of the roll just behind `CREATE`.

**Cause.** `CREATE` writes each node's entry for it, with `can_vote` set, and seats the primaries. But a node called itself able to vote only once its first
save had ended. On a busy disk `CREATE` came first. The node then published `can_vote = false`, its seat was lent to another node, and a second renewal brought it back. In between, one rack could hold a majority.

A preloaded library that delays the first sync of `map.*` by 0.4 s on four nodes of nine showed the two renewals in 4 runs of 4. Without it they came in about 3 new clusters of 150.

**Fix.** The wait for the first save keeps a seat from going to a run that the folder does not name. A run that has its seat already gains nothing by giving it up, so it now keeps it unless its saves fail or hang.
Its votes still wait for their sync. There is no cost.

**Test.** `Joining.PrimariesKeepTheirSeatsWhileTheirFirstSavesAreUnderWay` fails without the fix. With the delayed sync there was no renewal in 3 runs of 3, and none in 150 plain clusters beside busy loops.

The first guess, that seats were judged from a map that was still arriving, was wrong.
