# Deputies on demand

**Slow machines:** A late replica can be assisted by a deputy instead of being dropped. The fourteen rules are checked in Spin, and the feature is not built.

## The problem

Every reply waits for every in-sync copy, and the only remedy for a late copy is to drop it by a ballot. On uneven machines that drops healthy copies all the time, so a rack's loss finds shards that are a copy short.

[At the peak on 0.3.1](../runs/where-the-time-goes-at-0.3.1.md), healthy copies were dropped twice a second, and each fault found 13 to 27 of 180 shards a copy short. Lone heirs were 44 of 255 heirs, and 14 of the slowest 26.
Another 8 of those 26 waited for a replica on a noisy host. The mean reply waited 55 ms for its replicas, which is three loaded round trips.

## The options, and the study's figures

A study timed an unsafe prototype in which every replica always had a deputy. Its heirs did not ask their deputies. None of these figures was measured again for this entry.

| Times in ms | 0.3.1 | No drops | Two of three | Deputies, always |
| --- | --- | --- | --- | --- |
| 18 emulated uneven hosts: the p99 of writes | 57 | 89 | 31 | 34 |
| Copies dropped; shards that were a copy short | 10; 29% | 0; 0 | 0; 0 | 0; 0 |
| The worst outage when a rack is killed; paused | 353; 801 | 160; 309 | 151; 283 | 148; 280 |
| 27 real servers: copies dropped in a run | 20 to 28 | 0 | 0 | 0 |
| The worst outage at a fault | 757 | 433 | 462 | 419 |
| The p99 of writes at a quiet generator | 79 to 143 | 96 to 113 | 66 to 82 | 57 to 70 |
| The nodes' cores | 13.7 to 14.2 | 14.8 to 15.0 | 15.7 to 15.8 | 15.5 to 16.2 |

- **No drops** gives nearly all of the gain in the outage, and none in the p99.
- **Two of three** stops the shard when the primary and one replica die together, and its recovery may lose writes.
- **Deputies for both replicas** leave no replica in sync, which empties the first promise.
- **Keeping the worse replica dropped** is quick and simple, but leaves most shards with two copies.
- **A deputy on demand,** for one replica, is the choice. It has only been projected, with no queues or disks. When the shard's best host leads, its p99 was 30 to 32 ms. That compares with 55 to 58 for waiting for all, 26 to 28 for keeping the worse replica dropped, and 18 for deputies always.

So the design is to be built only if a prototype of this form cuts the p99 by a quarter, against the best rule that drops no copy for noise.

## The design

P is the primary, A is the replica that stays in sync, B is the *assisted* replica, and D is its *deputy*, which is a node of another shard. While B is late, P also sends the stream to D, which syncs it. That part of the stream is D's *tail*.
B and the tail are a *pair*. The record names the tail by an id, as it names [a logger's](../../docs/dev/design-loggers.md).

**A deputy's tail is not a logger's tail.** A logger's tail has every write since a fixed anchor. A deputy's tail has only the writes for which B was late, and the rest are in B alone. Rules A8, A10 and A12 follow from that difference.

| | Rule | Why |
| --- | --- | --- |
| **A1** | A record names at most one assisted replica and its tail, in a field of their own. That replica is not in sync, so S9 and S14's first proof do not let it lead. It takes over only by an ordinary ballot, in a new epoch. A calm shard's record has no such field. | Every present proof then treats B as a dropped copy, and the first promise gains no condition. |
| **A2** | A reply, to a read too, waits for every in-sync copy, and for the assisted replica or its deputy. | Each write is on three disks. A read's round shows that B has not taken over. |
| **A3** | A deputy stands in only beside two in-sync copies. Beside one, B must acknowledge each round itself, and then counts towards the minimum. | Every write stays in two full logs, so a cold start needs no deputy. An heir takes writes with no second ballot. |
| **A4** | A reply must satisfy the last chosen record and any proposal whose outcome is unknown. A deputy stops counting once a proposal lists its replica as eligible. | This is S2. An eligible B may take over with no seal, and the voters confirm rounds only once P knows the outcome. |
| **A5** | An in-sync replica may become assisted at any time. Any other change that gives a replica a new tail, or puts it in sync, is proposed only while that replica itself holds all that has been answered. Each naming takes a new id. | This is S3. A new tail is empty. So when D dies, replies wait for B until B has caught up and has another deputy, or is dropped. |
| **A6** | A primary calls no deputy until every copy, B included, has synced the opening of its tenure. A tail begins at the lower of the commit mark and what B has synced. D forgets only what lies before that. | The tail must fit B's log, also after an heir has cut that log or B has lost its ring. An heir may cut even what this primary inherited, until that heir has followed. |
| **A7** | Only the primary that named a tail writes to it. An heir's record keeps the pair as it is, or drops it. | The old tail then covers B until B has a byte of the new tenure. A deputy compares no tenures. |
| **A8** | B may take over once it has sealed the tail that the returned record names, and has appended and synced it with no gap. A sealed tail acknowledges nothing more. No other copy may lead by that tail. | From the seal on, no reply leaves without B. Another copy may reach the tail's start and still lack what B acknowledged itself. |
| **A9** | If the last byte of B's log is of a later tenure than the tail, B appends nothing and needs no deputy. The tenures in B's history do not count for that. A splice closes B's link to its primary. | Such a log has all that an heir inherited. A tail may go beyond the heir's stream, and only a new welcome cuts that part off. |
| **A10** | After a restart, B and D each need S14's first proof before the pair may lead by A8 or A9. A restart seals the tail. An id that D does not know proves nothing. | An older folder of either looks like a pair whose deputy was never called. |
| **A11** | In S14's second proof, B's log counts as an in-sync copy's once that copy has ended, and has spliced the tail or is past it. That splice needs no proof. | A running B can still acknowledge a deposed primary's round. Without the tail, B may agree with an older folder. With it, the shard outlives a power cut that also takes a disk. |
| **A12** | A record that makes B eligible keeps its tail, and B reaches S18's position only by what it has synced. A record with a pair lists no eligible copy, no logger and no mark. The anchor is what every copy itself has confirmed, B included. | B may need the tail to reach that position, and what its ring holds may have been acknowledged on D's word. A pair takes writes, as in L3. A logger's tail replaces the deputy's, so it must fit B's own log. |
| **A13** | R5 asks B as it asks an in-sync copy. A primary also ends if it never learned the outcome of a proposal that made an outside copy assisted. | The voters may have forgotten that B took over. |
| **A14** | In a tenure from before a cold renewal, a spliced tail is no proof, and R3 awaits and compares B's log. It awaits no deputy. | The voters may have forgotten that B was dropped. By A3, one older folder still leaves a full log that has every write. |

## The model

[`deputies.pml`](../prototypes/deputies.pml) is one model with options. `journal/prototypes/check-deputies` runs [its cases](../prototypes/deputies.cases), and `TRACE=1` prints each counterexample. CI does not run it.

| Property | Says |
| --- | --- |
| `no_lost_write`, `in_sync_has_all`, `pair_has_all` | Whatever leads has every write that a client saw, and none that a client saw missing. So has each in-sync copy, and so has the pair |
| `no_stale_read`, `no_dead_write` | No answered command ran without an earlier acknowledged write, and no reply shows a write that an earlier reply showed to be missing |
| `one_acker`, `one_leader`, `one_history` | One node acknowledges in an epoch. No command is answered that ran after a later tenure had opened. No deposed primary passes R5 |
| `on_three_disks`, `on_two_full_copies` | A write is on three disks if the record has three copies, and in two full logs unless it has a logger |
| `goes_on` | From every state with a sound pair, all other copies may die. B then splices, takes over, names a logger and acknowledges a write. The same holds once P has been left alone, if B had followed P |
| `comes_back` | After a power cut that empties any one disk, the deputy's included, some log of a shard of three copies leads |

### The searches

Each search is exhaustive, with no hash compaction. All have three copies and two tails, and the count of records includes the first.

| The first record | Records | Commands | Also | States (millions) |
| --- | --- | --- | --- | --- |
| Calm | 4 | 1 | Lone copies and loggers, forgetful voters, `goes_on` | 11.1 |
| Assisted | 4 | 1 | The same | 8.7 |
| Assisted | 3 | 2 | The same | 13.2 |
| Assisted | 3 | 1 | The same, and splices of tails that the record does not name | 4.9 |
| Assisted | 4 | 1 | Lone copies and loggers, heirs that hear late, `goes_on` | 13.4 |
| Assisted | 3 | 1 | Lone copies and loggers, 1 restart, `goes_on` | 7.3 |
| Assisted | 3 | 1 | Lone copies and loggers, 1 restart, heirs that hear late | 10.1 |
| Assisted | 3 | 1 | Lone copies and loggers, 2 restarts | 24.4 |
| Assisted | 3 | 1 | Lone copies and loggers, a power cut | 0.8 |
| Assisted | 4 | 1 | A power cut | 4.3 |
| Assisted | 2 | 2 | A power cut | 0.5 |

A restart loses the ring of a copy or of a tail's node, and may bring back an empty or older folder. All 69 cases take about half an hour on one core, and each fits in 6 GB.

### What each broken switch showed

All 39 switches are caught. That at most one replica is assisted has no switch, since the record has room for only one.

| Switch | Fails | How |
| --- | --- | --- |
| `BREAK_A1_IN_SYNC` | `no_lost_write` | D answers for B, and B takes over as it is |
| `BREAK_A1_EPOCH` | `one_acker` | P and its heir answer in one epoch. The register is atomic here, so this shows only that the check works. `one_leader` is the check with force |
| `BREAK_A2_WRITES` | `no_lost_write`, `on_three_disks` | P answers without the pair, and B leads with an empty tail |
| `BREAK_A2_READS` | `no_stale_read` | B takes over and writes with a logger, while A still confirms P's reads |
| `BREAK_A3_TWO` | `on_two_full_copies`, `no_lost_write` | A write is in P and D only. A cold start finds P's older folder |
| `BREAK_A4_CHOSEN` | `no_lost_write` | D counts, the naming is never chosen, and B takes over as an in-sync copy |
| `BREAK_A4_PROPOSED` | `no_lost_write` | D still counts while the ballot that puts B back in sync is chosen |
| `DRAFT_A4_ELIGIBLE` | `one_leader` | P does not know that it is alone. B takes over as an eligible copy, and A and D still confirm P's reads |
| `BREAK_A5_RETURN`, `BREAK_A5_REPLACE` | `no_lost_write` | The only tail that has a write leaves the record, and B leads |
| `BREAK_A6_COMMIT` | `goes_on` | The tail moves on past a write that B lacks |
| `DRAFT_A6_END` | `goes_on` | A takes over, cuts B below the tail's start, and dies |
| `DRAFT_A6_RING` | `pair_has_all` | The tail moves on past a write that is only in B's ring |
| `DRAFT_A6_INHERITED` | `goes_on` | B follows a new primary, and its tail begins after what that primary inherited. A has yet to follow. It takes over, and cuts B below the tail's start |
| `BREAK_A6_OPENING` | `goes_on` | The tail is of a tenure that B's log does not reach |
| `BREAK_A7_TENURE` | `no_lost_write` | An heir writes to the old tail, which B then skips by A9 |
| `BREAK_A7_PROMOTE` | `no_lost_write` | A's record has B in sync, and A dies before B has caught up |
| `BREAK_A8_SEAL` | `no_lost_write`, `one_leader` | P goes on with A and D after B has taken over |
| `BREAK_A8_NAMED` | `no_lost_write` | B splices, gets a new deputy, falls behind, and leads by the old splice |
| `BREAK_A8_GAP` | `no_lost_write` | B's older folder and the tail make the longest log, which has a hole |
| `DRAFT_A8_ANY_COPY` | `no_lost_write` | A dropped copy reaches an empty tail, and leads without what B acknowledged |
| `DRAFT_A9_HISTORY` | `no_lost_write` | A welcomes B and dies. B takes the tail for an earlier one, and skips it |
| `DRAFT_A9_LINK` | `no_lost_write` | B splices after A's welcome, goes on following, and keeps a write that A showed to be missing |
| `BREAK_A9_APPEND` | `no_lost_write` | An old tail brings back a write that the heir had dropped |
| `DRAFT_A10_REPLICA` | `no_lost_write` | B restarts on an older folder, and leads by a sound, empty tail |
| `BREAK_A10_DEPUTY`, `BREAK_A10_UNKNOWN` | `no_lost_write` | D restarts on an older or empty folder, and B believes that its tail was empty |
| `BREAK_A10_RESUME` | `no_lost_write` | D forgets its seal, and answers for B after the splice |
| `BREAK_A11_UNSPLICED` | `no_lost_write` | After a power cut, one copy's folder is older and another is empty. B agrees with the older one |
| `DRAFT_A11_RUNNING` | `in_sync_has_all` | A leads beside B, restarts on an older folder, and leads again by B's log. B then acknowledges a write to P, which has A's earlier acknowledgement |
| `BREAK_A11_NEVER` | `comes_back` | After a power cut, one in-sync copy's disk is gone, and the other has no second log |
| `BREAK_A12_KEEP` | `goes_on` | P drops both replicas and dies. B is short of S18's position |
| `DRAFT_A12_RING` | `in_sync_has_all` | B wins as an eligible copy with a write that is only in its ring, and P then acknowledges that write on D's word |
| `BREAK_A12_LIST` | `no_lost_write` | P and B take writes, and A leads as an eligible copy |
| `DRAFT_A12_ANCHOR` | `goes_on` | The logger's tail begins beyond B's end, and the deputy has been released |
| `BREAK_A13_ASK`, `DRAFT_A13_NAMING` | `one_history` | The voters forget that B took over, and P passes R5 without asking B |
| `BREAK_A14_AWAIT` | `no_lost_write` | The voters forget that B took over, and a cold start does without B's log |
| `BREAK_A14_SPLICE` | `no_lost_write` | The voters forget that B was dropped, and B leads by its old splice |

### The rare paths

Fourteen probes each assert that a path never runs, and each search finds that path.

- A deputy answers a write, and a read. A tail's start moves on. A deputy that lost its disk is replaced, and the new one answers.
- The replicas swap roles, and a shard becomes calm again. An heir takes writes beside B alone, under its first record.
- B takes over with a write that it has from the tail, or with no tail by A9, or as an eligible copy by its tail, or by a logger's tail.
- B's spliced log is the second log after a power cut. A primary with an assisted replica passes R5. The steps of `goes_on` begin from a B that lacks an acknowledged write.

## What was wrong on the way

The review of the study had found eleven holes, and its model left out the field of its own, loggers, lone copies and forgetful voters. My first rules passed the small searches, and then failed three larger ones.

- **With four records, a tail did not fit** (`DRAFT_A6_INHERITED`). I had taken S3's "all that was answered", which includes what a primary inherited, for the commit mark. The review's model does the same. A6 now waits for every copy's opening.
- **With three records and a restart, a write was lost** (`DRAFT_A11_RUNNING`). The second proof asks that each in-sync copy has ended, and B is not in sync, so I had not asked that of B. A11 now does. A running B whose deputy has no proof must therefore end, as in R5, before its log counts.
- **With a late heir and a ring, an in-sync disk lacked an acknowledged write** (`DRAFT_A12_RING`). Today a copy has synced each write that is acknowledged, so it does not matter whether S18 looks at its ring. For B it does. A12 now counts only synced bytes.

I found the rest by reading the rules and the traces, and then wrote a switch for each unsafe reading.

1. **"B leads only by L4" is unsafe as it is written.** L4 lets any copy that reaches the tail lead, from any folder. Both halves lose writes here (`DRAFT_A8_ANY_COPY`, `DRAFT_A10_REPLICA`). So the code must not pass a deputy's tail to `proof_by_logger`.
2. **S19 begins too late for a deputy.** Today B's own acknowledgement covers the time between a proposal and its outcome. My first mend had the voters confirm rounds from the proposal on. A4's is simpler, and leaves S19 alone. It delays only reads that A and D would confirm while P is dropping A.
3. **My first check could not see that hole.** A stale read needs four records and two commands, and that search timed out. `one_leader` fails as soon as a deposed primary answers, which takes three records and one command.
4. **My first model hid a hole.** It let a follower replace its whole log at each batch, so a splice after a welcome did no harm. A real follower appends. That gave A9's last sentence.
5. **My first heir did not list B as eligible,** so the shard stopped if that heir died alone. It now does. That is safe only because an heir that proposes to be alone first stops at its mark (S14), which the model assumes.
6. **R5 must also cover a naming whose outcome is unknown** (`DRAFT_A13_NAMING`). The review had only said that R5 asks B.
7. **Three probes passed for the wrong reason** at first, as when a logger's tail stood for a deputy's. Their traces showed that, and their conditions are now narrower.

Two of the study's rules are gone. A tail serves one tenure (A7), so no deputy compares tenures. The cost is one more ballot after a hand-over, during which replies wait for B. And a cold start awaits no deputy (A3, A14), so a dark machine holds up no more shards than today.

## Limits

- If P, A and D are all lost, B may lack acknowledged writes, and the shard needs an operator (`LIMIT_A8_NO_DEPUTY`). A dropped B is no better today, but B stays assisted for longer than it stays dropped. The fifth promise must say so.
- If the folders of P and A are both older ones, a cold start loses what B lacked (`LIMIT_A14_TWO_OLDER`). No in-sync copy has survived then.
- The bounds are small. Restarts and forgetful voters are searched apart, a cold start is judged only up to the choice of its leader, and a restarted node leads or stays out but never follows again. Linearizability is checked by the two properties above, on commands that read every key.

The model leaves out the following rules, which come from reading and need the simulator.

| Subject | Rule |
| --- | --- |
| Discards | B takes no full copy and does not skim while a record that may be in force names it |
| Releasing a tail | D deletes a tail only for a chosen record, vouched for by the roll, that is later than every proposal that could name it. Deleting seals it. U2 holds D as it holds a logger, and L7 saves the tail |
| The tail's file | Each tail has a bounded, sealed file of its own, which is served off the data thread and before loading. A full file acknowledges nothing |
| `restart-without-silent` | F4 counts B's log only as A11 does |
| `quorate recover` | D1 counts the pair as a possible side, and B's end does not show that P has stopped. A recovery splices first |
| `ack-after memory` | No deputy is named, and the assistance ends before the setting changes |
| Moves, users, `WAIT` | They wait for B itself. B never counts for `can_spare` or a loan |
| The standby | The tail carries the primary's doubt of its role |
| Placing D | D shares no zone, rack or host with P or A, as far as the copies share none |

## The plan

Each step can land alone. No primary names a deputy before step 6, so the steps before it are tested by stories that make the record themselves. Each rule's switches go into the simulator with that rule.

| | Step | Rules | Files and classes |
| --- | --- | --- | --- |
| 0 | Time a prototype of this form, and stop if it gains under a quarter | | `bench/` |
| 1 | A mark of what every copy itself has, for the anchor, backlogs, moves, users and `WAIT`. It equals the commit mark for now | A6, A12 | `WaitSet`, `Rounds`, `replication/frames`, `follower`, `lone_writes` |
| 2 | The record's field, at a new protocol level. B is in the wait set and always answers itself. Heirs keep or drop the pair | A1, A3 to A5, A7, A12 to A14 | `Record` with `names` and `open_to_outsiders`; `change_as_primary`, `take_over` and `succeed` in `state/changes`; `state/doubt`, `TenureCheck`, `ColdStart`, `replication/control`, `WaitSet`, `healing/copies` |
| 3 | The deputy's file and link, with its seal, proof and release | A6, A7, A10 | A new `replication/deputy` beside `Logger`, `LoggerLink` and `Tail`; `TailSender`, `tail_summary`, `state/node_entry`, `admin/need`, `storage/` |
| 4 | B splices and leads. This step has the most risk | A8 to A11, A14 | `Splicer::begin`, which goes by `history.latest()` today; `state/tails`, `state/logs`, `judge_succession`, `Vacancy`, `admin/revival_plan`, `admin/silent_nodes` |
| 5 | The deputy's acknowledgements count, and the primary calls it when B is late | A2 to A4, A6 | `WaitSet::acknowledged` and `count_syncs`, `Followers`, `Rounds` |
| 6 | A late replica is assisted and not dropped. Deputies are placed, replaced and ended | A5 | `EvictionPolicy`, `state/sidelining`, `healing/placement`, `admin/status`, the manual. The model moves to `models/` |
