# A running copy led on a record that the voters had forgotten

A model tester found that two older voters and a rack that had been cut off rolled every shard back. The first cure made a cold renewal hear every mate of each live copy. Reading it showed two ways
round that, and the same model tester found what it cost.

| | How it showed |
| --- | --- |
| A forgotten eviction | A replica was dropped seconds before the power failed, so no map had saved that. It was still running, took over, and the newer writes were set aside |
| A primary that is still cut off | It had been deposed, and missed the renewal too. When the cut ended it dropped its mates, whose logs were the later ones |
| One older voter | Beside any live copy it did not count, so every shard stayed down with every node running |

**Cause.** R3 doubted the record only for restarted copies. A live copy that it named led with no comparison, so the renewal had to guard it, and could not.

**Fix.** R5 in [the design](../../../docs/dev/design-restarts.md#older-folders). A shard whose copies are all running and know of no later tenure goes on. In any other, each live copy becomes a new one with a complete log, in place,
and R3 does the rest. So there is one comparison, and `recover` sees an ordinary dead shard. The renewal's two guards for live copies are gone.

A first design had live copies publish their positions and give way to later logs. It needed a second comparison, and left `recover` a shard that was neither dead nor serving.

**Cost.** After most voters lose power, a shard that lost any node begins a new tenure, and waits for that node, for an empty one at its address, or for `recover`. Before, every shard waited for it.
A shard that was short of a copy waits for that copy's node too. The rule was at first off until every node was upgraded, which [a later fix](older-folders-that-could-be-told.md) changed.

**Tests.** `restore.pml` with `LIVE`, which also has the primary's mark (`BREAK_R5_LIVE`, `DRAFT_R5_UNASKED`). Four stories of `OlderFolders` fail without the fix: `ARunningCopyWhoseEvictionIsForgottenDoesNotTakeOver`,
`ADeposedPrimaryThatMissesAColdRenewalDropsNoCopy`, `OneOlderVoterStopsNoShardBesideNodesThatOutlivedThePowerCut` and `ANodeThatNeverReturnsFromAPowerCutStopsOnlyItsOwnShard`.

**What it broke.** A model tester found two ways to roll a shard back on real processes, and a third that is older.

| Find | Cause | Fix |
| --- | --- | --- |
| `running-copy-does-not-wait-for-a-dropped-one` | A process that ran on counted a dropped mate as heard, by what it had said before it died | Only a word since the cold renewal counts |
| `older-folders-win-during-an-upgrade` | R5 is off below level 2, but the renewal's guards had gone at every level | They stay below level 2 |
| `stopped-replica-is-not-waited-for` | A node that SIGTERM had drained was not taken for one of its shard's | It is, so a short shard waits for it too after a cold start |

`OlderFolders.ACopyThatRanOnWaitsForAMateThatItLastKnewAsDropped` shows the first and the last, and `Witnesses.DuringAnUpgradeALiveCopyNeedsItsMates` the second.
