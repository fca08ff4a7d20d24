# `recover` made two sides that both took writes

**How it showed.** A model tester cut one rack off and ran `recover --yes` there. Both sides acknowledged writes for one slot, and read different values.
The same happened under a sound roll, when all three copies of a shard were cut off and `recover --shard 0 --yes` gave the shard to a spare.
A node that had been barred also forgot that at its next start, so the old side came back whenever the survivors were away.

**Cause.** A recovery took silence for death.

## Options

| Option | Verdict |
| --- | --- |
| The survivors fence the other side through the copies that they hold | `two_sides.pml` gives two writers with one copy (37 states) and with two of three (70 states). The other side has the voters, so it drops those copies and admits a spare. Holding all three is safe, but placement across racks makes that rare |
| The side with the majority stops beside silent nodes | It ends failovers (`recovery.pml`, `DRAFT_MAJORITY_WAITS`) |
| Trust a refused connection as proof of death | A firewall refuses too, and a stopped voter can start again. Not built |
| Ask for a name whenever any node is silent | It would have an operator lie about a machine that is only slow to boot, beside two copies that have restarted and so already stop their old primary |
| **Refuse exactly while the silent nodes could be a side, unless `--gone` names them** | Chosen (D1). The node enforces it, so a script that speaks `RECOVER` is covered |

One copy that is truly gone would be enough to stop a shard's other copies. Each is asked for all the same, so that one false word does no harm.

**A wrong guess.** The first model checked the record once, when the operator agreed. With the ballot as a step of its own it failed in 38 states (`BREAK_D1_ENDED`): the silent primary reaches the voters,
drops the copy that had ended, and is cut off again. The order to revive now lists the ended copies, and the ballot checks its own base.

## Remembering the bar

The bar was left unsaved [on purpose](abandoned-side-goes-on.md), so that an operator could go back by a restart. Saving it needed another way back.

| Option | Verdict |
| --- | --- |
| A file in each folder, which the operator deletes | Hundreds of files, and nothing checks that the recovered side has stopped. Epochs fall, and gateways do not follow |
| A verb that lifts the bar at each node | The same faults |
| **Going back is one more `recover`** | Chosen. D1 applies to it, epochs rise, gateways follow, and the first recovery's nodes are barred if they return |

Nodes are barred one by one, and their side renews its roll meanwhile, so barred nodes hold different rolls. They therefore still exchange maps, though they answer no probe.

## What a model tester broke

| First form | How it failed | Now |
| --- | --- | --- |
| A node needed no name if a new node was born at its address on the same host | A pod's default host label is its own name, so a cut-off pod's replacement has both. Two sides took writes in 2 runs of 2 | Every silent node is named |
| If only a few nodes were barred, going back only lifted their bars | The side kept its old id. Its epochs were below the recovered side's, whose nodes barred it when they returned, in 3 runs of 3 | The rest are barred first, and the roll is always replaced |
| The tool went on at a node of 0.2.1 | That node knows no `--gone`, and split the cluster | The tool refuses |

The test of going back also failed in 2 runs of 20 on busy cores. Restarted survivors can have their folders judged only once the roll is recovered, which takes about a second.
The tool's second step saw a dead shard meanwhile, and offered a loss that was not needed. The node now asks it to wait for the verdicts.

**Cost.** A program that runs `recover` beside nodes that are down or were emptied must now name them. The refusal ends with the option to give.

**Tests.** `tests/cluster/test_two_sides.py`, whose tests of the refusal and of the bar fail on 0.2.1, the stories of `TwoSides`, and the broken rules `D1_gone`, `D1_ended` and `D2_remember`.
