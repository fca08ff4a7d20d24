# The simulator: what it checks, and what it found

**How it is tested:** Run the real protocol under seeded faults.

## Problem

The models check the rules one at a time, on three nodes and a few steps. The drills run real processes, at a few
faults a minute. Neither reaches a restart during a renewal during a slot move, with a full disk.

## Choices

**Lists, not registers.** A general linearizability check searches, and can only run after the fact. Here each key is
the list of all its writes, so a value names its whole history, and a reply is checked in constant time as it leaves.
Appending is not idempotent, so a replayed or skipped entry shows too.

**The real store on a fake disk**, not a fake store. It costs an in-memory file system, and three of the worst bugs
below were in that layer or at its edge.

**Excuses after the fact.** The other way to stay within the design's bounds is to inject only faults that the cluster
must survive. That never tests a refusal. The simulator injects power cuts freely, and works out afterwards, from what it
did to each copy, whether S13 and S14 oblige the cluster to come back. If not, it plays the operator and runs `RECOVER`.
About one seed in six gets there, which is how the slot-move bug was found.

**Stories for rare rules.** Breaking each rule on purpose measured the checks. At first 300 seeds caught 28 of 43 broken
variants. Two changes raised that: a check that all holders of a roll agree, and a fault that holds up one kind of
message. With them 1,500 seeds still missed seven. Recording a lucky seed for each was the plan, and was dropped before it
was built, because any change to a timer makes it stale. Those rules got scripted stories, of 20 to 100 ms each. Stories
go stale too if they name messages: one did within a quarter of an hour, when a renewal got a new announcement. So a story
that no longer bites falls back on the search.

Three variants were first removed, as covered by another guard, and then restored with stories. A search that finds no
harm shows only that the variant is hard to catch, or broken in the wrong place.

| Switch | Why it had seemed harmless | What catches it now |
| --- | --- | --- |
| `S2_tenure` | It broke the news in a follower's hello, which is only a shortcut. The rule's real guard is the View | A deposed primary hears of a record with none of its followers, and releases a write that is lost |
| `S4_highest` | A winner stops acknowledging (`S4_stop`), so its old primary confirms nothing. 5,000 seeds show no breach of safety | A follower stays with its deposed primary, and the shard stays short |
| `S14_opening_entry` | The history check lets a write in doubt take effect at any time | An older folder beats an intact one, and brings back a write that reads had shown to be cut |

S6 had no switch at all, because the server keeps it. A second executable, with one file recompiled, now calls held writes
refused. The `one-way` drill caught that in six of seven runs. `retries`, `partial`, `empty-replica` and `winner-dies`
missed it in one run each.

**Mixes chosen by the seed.** One general mix failed to recover in 1 seed of 57,000, too seldom to work on, and never
put older folders on two nodes. Adding faults to it would have changed what every recorded seed means, and an option
would have to be recorded beside each seed. So the seed's range picks the mix. The older-folders mix lost writes in 188 of
1,040 seeds under "the later of two logs". Under [the rule that replaced it](every-log-not-two.md) it found one more
hole in 5,800 seeds. The restarts mix disappointed at first: it needs `RECOVER` in 63% of seeds, against one in six, yet
8,600 seeds of it found none of the known failures to recover. Several turned out to need crash loops, which were then added.

**The excuse for a lost roll is computed, not asked for.** It had used the roll's own margin, and any emptied or corrupt
folder, with a seat or not. It now counts the seats whose folders were emptied or damaged since their runs, against a margin
worked out from the hosts. Each new roll's margin is checked against that figure too.

**Queues for each host.** The network had no capacity, so the simulator missed the storm that stopped 1,500 real nodes. Each
host now has a queue each way. With the jury but no couriers, a rack kill at 1,500 nodes cost 2.3 million datagrams and 0.98 s
at 100,000 packets a second. At 30,000 it became a storm: 6,673 suspicions, 6.2 million datagrams and 5.0 s.

**Not made faster.** The profile is flat and is mostly the product's own code. Profile-guided and link-time optimisation
gave 3 to 12% on a busy machine, for 15 CPU-minutes a build, and huge pages about 7%. Neither is in the build.

## Bugs that it found

Only the first three broke a safety rule or a promise of `RECOVER`. The others lost a copy or synced data, or kept a shard from recovering.

| Kind | Bug | First seen |
| --- | --- | --- |
| Writes lost | With two older folders, a tombstone from an earlier life of the intact copy's node counted as word of that copy | 1 in 5,800 of its mix |
| Writes lost | `RECOVER` chose a survivor that had been lent to another dead shard. That shard's revival rebuilt it first, so it revived its own empty, over two survivors as good as it had been. Now in-sync copies win ties, a lent node that holds nothing of the borrower's goes back, and no node revives a shard empty beside one that has its data | 1 in 2.7 million |
| Two records in one epoch | A vote did not name the run that had asked for it. A restarted node picked the same epoch as its earlier run, and counted that run's late votes | 1 seed in about 200,000 |
| A copy lost | A node that was sent away discarded its data while its admission was being chosen | 1 in 6,500 |
| Synced data lost | After a failed `fsync` the bytes stay readable but are never saved. A restarted node built on them, and a later power cut ended its log there | 1 seed in 3,000 |
| Synced data lost | A slot move's target had committed only to memory when the source dropped the range, so a power cut lost writes made with `WAITAOF` | 3 in 3,000 |
| A copy lost | A follower applies lazily, so it offered committed bytes for cutting to a primary of another history. Its log then failed to load | 1 in 2,000 |
| A copy lost | A log kept four remnants, and dropped the one that the record named | 1 in 200 |
| A shard stuck | A write that overflowed the ring was never drained while its copy waited for a sync | 1 in 3,000 |
| A shard stuck | A joining copy was admitted only once it had synced, and nothing asked it to | about 1 in 200 |
| A shard short | A copy was offered the stream and then dropped as too far behind, for ever | 3 in 100 |
| Slots with no owner | Every map forgot a young shard's records in a cold start. They lived on as pending, and no node would settle them | 4 in 33,000 |
| A shard down | Power failed before a new log had named its shard | 2 in 30,000 |
| Resharding stuck | A plan made from a stale map left an empty shard waiting for spares | 2 in 47,000 |
| Nodes left out | All seeds came back with empty folders, and nobody invited them | 1 in 30,000 |

Every bug was in what the models leave out: disks, healing, resharding, and the difference between a proposer and its
restarted self. `roll.pml` counts an answer as it is given, so it cannot deliver one to the wrong run.

Four failures were the simulator's own: it restored a folder of an abandoned cluster, undid a drain before the drain had been answered, guessed the roll's margin
too low, and looked up a shard that had retired.

A fifth looked like a lost write (seed 221402248). A primary had claimed a replica's eviction, and a majority had accepted it, when
the shard stopped. Both copies still in sync then got older folders, which no promise covers. The simulator had not seen that record
chosen, since no node had. It now follows each chosen record back through the claims that it builds on, and checks those too.

A sixth (seed 13299) took a shard of two copies for whole while its primary was asking to be replaced, and then demanded that it
outlive the loss of the heir that had just taken over alone. Such a shard no longer counts as at full strength.
