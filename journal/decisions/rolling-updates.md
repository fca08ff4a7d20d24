# A rolling update that waited for `/ready` could destroy a shard

**Tools and operations:** Say when a node is ready, and when it may stop.

**How it showed.** A model tester ran nodes as an orchestrator runs pods, and replaced each only while all were ready.

| Run | In 0.2.1 | Now |
| --- | --- | --- |
| Three nodes with 200 MB come back with empty folders, on a link of 10 MB/s | A new node passed as a spare for up to 1.3 s, so the next was stopped, and the shard's last copy exited at once | No error, no key lost, and 0.1 s at most with no write. Each node was ready after 8 to 12 s |
| Twelve nodes with spares, 8 s to reschedule each, and 45 s for a full copy | Write outages of 8 to 11 s. The node returned as a spare and was ready while its shard was short | No error, and 0.09 s at most with no write. A node whose shard took a spare was ready after 39 s |
| Nine nodes get new addresses, and their names lag by 30 s | Nodes were ready while their peers could not reach them | Each is ready after 36 to 43 s, once its name is right |

There were two faults. `ready` meant only "a spare or in sync", and SIGTERM gave up after 2 or 10 s whether or not the shard could spare the node.
[The design](../../docs/dev/design-healing.md#readiness) has the two rules, U1 and U2.

## Readiness: what was weighed

| Option | Verdict |
| --- | --- |
| Ready only while every shard is full | One death would make every node unready, and empty a load balancer. So the condition is met once in a run |
| Once in a run, but for every shard | With one machine dead and no spare, no restarted node anywhere would be ready. Only a spare waits for every shard, since it cannot know its own |
| A second path, `/ready?rollout` | The default would stay wrong |
| Judge by the map alone | `rolling.pml` with `BREAK_U1_REACHED`: a killed copy is still in the record when its replacement starts. A restarted spare's saved map shows full shards too |
| A timer that outlasts failure detection | It covers the killed copy, but not a stale name |
| A new message, "answer me at my address" | It would wait for level 3, and the upgrade is the first rolling update. A `PreVote` that is relayed by its own addressee is answered at the announced address, by 0.2.1 as well |
| Ask a majority of the voters | 540 starting nodes would send 100,000 questions. Seven voters, drawn by the run's id, are asked |
| Ask only when `/ready` is probed | It costs nothing, but a node that is first probed after a mate's death would look unready |

The roll is part of the rule because three nodes keep a stopped node's seat. If the second stops before the first is seated again, one seat of three is left.

## SIGTERM: what was weighed

The first draft counted copies to decide whether the node was needed, and kept the 10 s limit otherwise. The count is wrong whenever the map is, as when the voters are gone and nothing is
declared FAIL. The primary already releases a copy only if it can, so "no record names it" is the whole rule, and it is the drain's rule too.

Telling a stop of the whole cluster from the stop of a needed node took three tries.

1. 0.2.1 stopped at once if its whole shard was leaving, or most of the roll with half of the copies. SIGTERM to two nodes of three then stopped writes. Now that only buys 2 s of listening.
2. "Every live node is leaving" is exact, but the news is a datagram. With 181 simulated nodes and 20% loss, some missed a node that had already exited, and would have waited for ever. So a node that seems to stay must also be heard.
3. Any message counted as being heard. Nodes that had missed each other's news then kept each other company, and 14 of 181 were still running after 3 s. A message now counts only if the sender's entry is up to date.

A waiting node had to learn to take over. A leaving node never stood for election, which did no harm for 10 s.

A model tester then sent SIGTERM at random to several nodes, and found two ways in which two nodes of three waited for each other for ever. A stopping node was admitted as a copy but never seated, so the copy that it
relieved was needed as a voter. And two voters that no shard needed each stayed for the majority. A plain tie-break by id is unsafe: the greater may already have gone, counting on the lesser while a record named that one,
and still look alive. So the lesser goes only once the greater has said that it stays. The model tester also saw an only copy exit at once while the cluster's one spare was restarting. Each case now has a story that failed before, or a broken switch.
A further run of that model tester's script lost a shard: both running nodes had SIGTERM 25 ms before the third one's replacement joined, so they took it for a stop of the whole cluster. That must now hold for 0.3 s.

A second SIGTERM no longer stops a node, since container runtimes repeat the signal. The systemd unit sends SIGTERM from `ExecStop`, so that its timeout is followed by SIGINT and not by SIGKILL,
which before a reboot would cost a log its mark of a clean stop. `FinalKillSignal=SIGINT` would be shorter, but would never end a frozen process. The unit passes `systemd-analyze verify`, and a test
plays systemd's part. It has not run under a real systemd.

**What cannot be told apart.** SIGTERM to the last two nodes of a three-node cluster is a stop of the whole cluster, whatever the sender meant. And a script that stops machines one by one, waiting for each,
looks like a rolling update whose nodes do not return. It must use SIGINT.

## Costs

- A start asks about nine nodes one question each. A spare asks every copy.
- A node whose shard stays short is never ready, though it serves.
- With no replicas and a spare, SIGTERM now waits for a full copy.

## Tests

`tests/sim/stories/rolling_test.cpp` with four broken switches, `models/rolling.pml`, and `tests/cluster/test_rolling_updates.py`, of which four tests fail on 0.2.1. The five stops of a whole cluster pass on both, as they should.

The new questions shifted the simulator's random draws, which showed that two stories passed by chance. `ARecoveredClusterComesBackFromACleanStop` expected synced writes to survive in a shard with no survivor, and had happened to make none.
`OneThatWentBackToItsOldFilesServesWithNoRoomForASnapshot` needs a log that is too short to be compacted, and its log was about at the threshold.
The simulator, the drills and the audit now send SIGINT to a node that is still needed when 0.2.1 would have given up.

## With no replicas

A model tester twice made a shard's only copy exit while it waited for a spare. The map has no spare for a moment while one takes over from another stopping node, and again while an emptied one replaces its old id.
The first mend remembered any spare that the node had seen since its SIGTERM, which missed a signal inside that moment. Now a spare's tombstone counts as a spare, and nothing is remembered.
