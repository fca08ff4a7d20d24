# The simulator: what it checks, and what it found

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

Three variants could do no harm, because another guard covers each, and were removed: ignoring a later tenure in a
follower's hello, a follower staying with a deposed primary, and leaving out a tenure's opening entry. S4 is now broken
by a winner that goes on acknowledging.

## Bugs that it found

Only the first broke a rule of the ballots. The others lost a copy or synced data, or kept a shard from recovering.

| Kind | Bug | First seen |
| --- | --- | --- |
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

Three failures were the simulator's own: it undid a drain before the drain had been answered, guessed the roll's margin
too low, and looked up a shard that had retired.
