# Replicas that had every acknowledged write were not promoted

**Found by** a model tester, as three bugs.

- Fault 3. Both replicas stall for 0.9 s, the primary dies, and they resume. The shard waited for `quorate recover`.
- J11. A shard's nodes are killed in turn, and the last loses its folder. It waited too.
- J21. With a short `evict-after`, a primary whose TCP is blocked drops both replicas. The shard refused writes until the block ended.

**Cause.** A primary drops its last replicas so as to go on serving reads, and only a copy in the record could take over. Yet it acknowledges no write after that, so they miss none.

**Fix.** Rules S18 and S19 of [the design](../../../docs/dev/design-replication.md#eviction), after the draft of 0.3.0 and Kafka's KIP-966. The record lists those copies as eligible, and the voters confirm the lone primary's reads.
A lone primary that two nodes cannot link to asks to be replaced. It needs protocol level 2.

| Option | Verdict |
| --- | --- |
| Never drop the last replica | A shard with one copy would serve no reads until a spare had caught up |
| The draft's list, which also outlasts a take-over | A lone heir must then hide the last acknowledged writes. And a copy that never followed it can bring back a write that it had shown to be absent (`no_dead_write` in the model) |
| Only a primary's own drops, and only copies that have followed it | Chosen |

Unlike in the draft, a restarted copy is eligible if its log is complete. A lone primary's log, and its followers, get no commit mark past the point at which it was left alone. Otherwise they would raise R4's alarm when an eligible copy took over, even for the deletions of expired keys.

**Cost.** A lone primary's reads take a round trip to the voters, and stop without their majority. While a copy is eligible, the primary does not compact once it has expired a key, and a change of users is not confirmed for its shard. `quorate forget` of the dropped nodes ends all that.
A node that finishes a full copy of lone writes just before an eligible copy takes over sets them aside with a needless alarm. [That has since been fixed](../tools/false-alarm-of-a-full-copy.md).

**Tests.** `models/eligible.pml`, the stories `LoneCopy.*`, four broken rules, and `tests/cluster/test_eligible_copies.py`, which fails without the fix. The story of `S14_hold` now has an heir as its last copy, since eligible copies rescued its first form.

**What failed on the way.** A model tester found that a lone primary ran every read of over half a second and then refused it. It gave up on the voters as soon as it was no longer fresh, and the read itself had used that time up.
It now waits 2 s from its question, less its own stalls. `test_a_lone_primary_answers_a_slow_read` shows it.

That model tester also saw a key come back that a lone primary had shown as expired: the eligible heir lacked its deletion, and its clock was 0.1 s earlier. Such a deletion is now a lone write, as `test_a_lone_primary_shows_no_expiry_that_its_heir_would_lack` checks.
So while a copy is eligible, a key that expires gives `TRYAGAIN`. The first read of it also fails the reads that wait for the voters beside it, and scripts and scans are refused from then on. A wait of a second in the heir would have cost less, but would not cover clocks that are set back.

Three more finds of that model tester came from rules that looked only at in-sync replicas.

- After a cold renewal on two older folders, a lone primary that had been cut off and replaced went on, and an acknowledged write was set aside. R5 had asked its replicas, of which it had none. A record in question with an eligible copy now ends its primary's copy, so that the logs are compared (`DoesNotOutliveItsHeirOnTheWordOfOlderVoters`).
- A lone primary that was cut off stayed ready and named itself. After 3 s with no word from the voters it now counts as cut off, and sends clients to the replicas that it dropped (`KnowsWhenItIsCutOff`).
- Eligible copies that could still link to a primary with no voters followed it for ever. It now closes their links at that point (`LetsGoOfItsFollowersWhenOnlyTheirLinksReachIt`).

Three kinds of copy were still not promoted. [A later fix](../restarts/eligible-only-with-a-complete-log.md) has those.

## A crash on the way

`simulate --seed 333` ended a restarted primary that took over alone. It looked for the keys of its lone writes in the backlog, but its snapshot held some of them. It now counts every key as written until a second copy is in sync.
