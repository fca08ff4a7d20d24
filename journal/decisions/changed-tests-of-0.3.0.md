# The tests that changed for 0.3.0

**How it is tested:** A second reading of each test that 0.3.0 changed.

A fault test may not be eased. So a model tester, which wrote none of the changes, read every change since 0.2.1 to an existing test, drill, harness or model. Where a change could be undone by itself, the model tester undid it and ran the test. The other verdicts come from reading.

## Eased, and now restored

| Test | How it was eased | Now |
| --- | --- | --- |
| The simulator's SIGTERM | Any node got SIGINT after 10 s, which would hide a node that hangs in its stop | Only a node that says it is needed gets SIGINT, as in the drills and the audit |
| The simulator's operator | Every recovery with no running in-sync copy could lose synced writes | The old check is back. Only one story needed the exception, and it has its own |
| Five stories that put an older folder back, and the failed plans that do | They had come to run only with broken seals, which give a folder away before the old rule is reached. Nobody had listed this | The stories run with all three kinds of folder, and the plans also run with no seals. All pass |
| `Recovery.APrimaryThatCannotSync...` | It lost its prepared log space for both faults | Failing syncs run with the default too |
| `OlderFolders.ADeposedPrimaryThatMisses...` | Beside copied voters the primary still thinks that it leads, and only a read was tried | A write must fail too |
| `test_a_stalled_hub_changes_no_publishers_order` | Any first message other than "1" was accepted before a close | It must be "2" |
| `test_a_message_that_is_sent_again_in_its_own_turn_arrives` | The old hub was no longer paused | It runs with and without the pause, but see below |
| `gateway_seeds` | Nodes no longer reordered messages, and at level 2 a subscriber could be closed for any reason | 100 seeds reorder them at level 3. At level 2 a close needs a cause again, but see below |

## Still looser than in 0.2.1

- **`gateway_seeds` at level 2 excuses more closes.** A node's crash or freeze excuses one, since the gateway has no spare link there. A `SUBSCRIBE` that was not yet confirmed used to excuse one too, and no longer does. In seeds 272, 352 and 396 a client subscribed amid an earlier failure, lost its only whole feed, and was closed by `Subscriber::settle`. Such a client is owed no message yet, so the gateway now asks its other feeds where they stand, and those seeds pass.
- **`gateway_seeds` does not reorder messages at level 2, or on their way to the hub.** The gateway's guard for that was deleted, and 15 of 25 seeds at level 2 pass such messages on out of order. Real nodes promise not to reorder them.
- **The paused hub's test has `evict-after 2s` in place of 20 s.** With 20 s its subscriber was closed in three runs of three, since a paused replica now stops its hub's channels.
- **Four tests keep their hub off the shard that they stall**, in `test_gateway_messages.py`, `test_unconfirmed.py` and `test_revoked_subscribers.py`. A `PUBLISH` now waits for its hub's shard by design, so 0.2.1 was more available here.
- **The older tests of messages now run at level 3.** On real nodes, the code for level 2 is left with the test in `test_upgrade.py`.

## Outdated or wrong, and fairly replaced

- **`Survivors.OneThatWentBackToItsOldFiles...`** needs a survivor with no snapshot due. With `compact_after_bytes` at 4,000, 2 of 30 seeds failed, both on that premise. With 12,000 none did, and the story still asserts the premise.
- **`Recovery.ARecoveredClusterComesBackFromACleanStop`** demanded the synced writes of a shard that had no surviving copy, which no system could keep. Only such shards are excused.
- **`Recovery.APrimaryThatCannotSync...` on a full disk** failed because the write fitted into the log's prepared space, and rightly succeeded.
- **The stories of older folders** hold with no seals and with images of disks. With copied files, three of them check only shard 0, and four stories of broken rules do not run, because wholly older shards now stay down, as intended. Three other tests remove the seals to reach the state that they test. `ACleanStopProvesNothing...` now demands full strength and a write at each shard within the same limit.
- **Tests that recover** name the nodes that are gone. **Emptied seeds** need one `--join`, and **a moved folder** needs one `recover`. Each follows a new rule, and keeps its final assertions.
- **Tests that demanded a closed subscriber** now demand the message.
- **Tests of running beside 0.2.0** went with that code.
- **Tests of migrations** read the target as an onlooker. **Scans** run to their end, or with `scan-moved-slots no`. **Three checks of a log** wait for their line. Their conditions are the same.

## After that reading

`test_a_gateway_follows_the_later_of_two_recoveries_and_does_not_go_back` killed a recovered lone primary as soon as it had shown a key, and demanded the key after its restart.
A copy logs its commit mark after 50 ms of rest, and a lone copy withholds the keys beyond that mark. The test's first read had always come 55 ms after the take-over, and now comes after 2 ms; why it moved was not traced.
0.2.1 withholds the key too when it is killed that soon. The first mend made the test wait 0.3 s before the kill. A second model tester called that an eased test, so the test is as it was, and a lone primary now logs the mark for what it inherited before any reply leaves.

## The changes after 01a45114

These came with loggers, shedding, the coordinator and the work on large shards. A model tester, which wrote none of them, read them up to 5da3d9ab. It undid the change to the story of `S16_doubt` and ran that story. The other verdicts come from reading. No broken switch and no row of `models/check` was deleted.

### Looser

- **`Brake.NoWriteWaitsForLong` allows a hold of 500 ms, where it demanded one of exactly 200 ms.** It would now also pass with no hold at all. **`Brake.ItLetsGoOfWorkThatIsOutrunAllTheSame`** demands 6,900 MB in place of 7,000 MB. Both now use work of 2 MB/s in place of 10 MB/s. The brake holds writes longer by design, so that work on a slow link ends. A new test keeps the limit of 200 ms at 10 MB/s.
- **CI runs the cluster tests under ThreadSanitizer only with `IO_THREADS=2`.** That covers the new threads, but no longer the default setting. Nobody had listed this.

### Outdated, and fairly replaced

- **The story of `S16_doubt`** keeps the deposed primary from refuting its FAIL until the renewal. Nobody had listed this. Without that step the renewal that the story needs never comes. The story's checks are the same.
- **The simulator's check of N10** counts a logger as a write's second holder, and so does the test of a repeat in `test_lone_copy.py`. The simulator also demands that the logger has synced the write, and the test keeps its old assertion under `log-first no`.
- **`test_a_short_absence...`** and **the stories that call `leave_behind`** need more to force a full copy, since logs now reach further back. They still force one, and keep its checks.
- **Three tests of a gateway's links** used `WATCH`, which no longer takes a private link. Each now takes or checks its link in another way.
- **Two stories of `STATUS`** match the same state before a new last key. **The tests of comparison, admission and frames** follow new interfaces with the same limits. **The stand-in for `systemctl restart`** takes several units.
- **Two scripts of fixed bugs** became tests in `test_gateway_paths.py` and `test_bulk_data.py`.

### Stricter

- The drill `sick-primary` lost one of its excuses, `ACopyOnAVeryNarrowLinkComesBack` must pass, and `test_a_stalled_hub_changes_no_publishers_order` no longer accepts a close.
- The simulator checks updates of the routing, demands that every tail is dropped, and censors a round's messages along with the plain ones.

### From 5da3d9ab to ed07ca31

- **Restored:** CI again runs the cluster tests under ThreadSanitizer with the default threads. `Brake.NoWriteWaitsForLong` again demands an exact hold, which is still the longer one.
- **Looser:** the floods of `test_overload.py` have 32 connections in place of 8, and two tests of the scheduler have more clients too. A dozen loaders are now slowed and not shed, by design. So these tests no longer show that other clients are protected from a flood of 8 connections.

## The changes after 55b1dd88

These came with the memory budget, recycled log files, the feed of changes and the Helm chart. A model tester, which wrote none of them, read them up to d69c0a80. It undid the change to the three loads, and ran those tests.
The other verdicts come from reading. No broken switch and no row of `models/check` was deleted.

### Eased, and partly restored

Three loads of 2,000 requests a second became closed loops: in the tests of a gateway's replacement, of a whole rack's restart, and of a failover with I/O threads. That is another workload, and in two ways an easier one.
A closed loop builds no backlog during an outage, and it leaves no connection idle while a server stops.

The model tester put the fixed rate back, and ran each case 20 times, with eight at once on three cores of a busy machine. Then 11 of 140 runs failed. Five were rack restarts, all with timeouts. Six were replacements, whose errors the test only counted.
A minute later, 48 replacements passed. So the cause is probably a lack of processor time, but that was not proved.

Each test now has a load of 100 requests a second beside its closed loop, and both loads get the same assertions. That passed 140 of 140 runs in the same way, and 14 of 14 under AddressSanitizer.
Idle connections and queued requests are tested again, but the backlog is a twentieth of what it was.

### Looser

- **The tests in which all pods go and one stays pending** may now run `recover`, if the missing pod was one of fewer than three in-sync copies. They used to demand service with no operator, and failed once.
  Only the case that first freezes every pod still demands it. The product was not mended, and the known issues list the gap. The old demand would fail by chance, so it was not restored.
- **Floods must now retry, or repeat their reads,** in `test_overload.py` and in the scheduler's tests. `AFloodLeavesNineTenthsUseful...` has hot reads in place of any request. So no test shows that writes which are never retried are answered in time under overload.
  By design those are now a loader's, and are only slowed. With retries in place of hot reads, that test missed its limit for recovery, according to the model that wrote it.
- **Two tests of `Pressure`** allow 750 ms before a client is judged, where they allowed 200 ms. They still demand the exact moment.
- **`test_clients_that_cannot_move_yet...`** uses a tagged channel, so it no longer checks the count of `PUBLISH` across shards. That count waits only 200 ms for another shard.

### Wrong or outdated, and fairly replaced

- **The drill's test of a log that never syncs** accepts a second message. Both messages say that synced log is missing, and a server that is only slow gives neither.
- **The drill `logger-power-cuts`** caps the links before it cuts the power, so that the full copy cannot end first. Its checks are the same.
- **The test of a gateway's slow log** waits in five steps in place of one, for the same time and with the same assertions.
- **`ComesToRestAmongBlocksThatCannotMove`** has further blocks that cannot move, since a hash's now can.
- **The load on pods** has pipelines, at the same rate and timeout.
- **`test_a_stopping_node_still_redirects...`** failed whenever the test itself stalled for 200 ms after its SIGTERM: in 36 of 80 runs with injected stalls. The model tester put its first write behind a blocked pop. It then passed 80 of 80 such runs, and it still fails on 55b1dd88.
- **The scorecard's noise** has random numbers of its own, and the stories keep theirs. The tests of saved parts, of paths and of compaction follow new interfaces with the same limits.

### Stricter

- The floods of `test_overload.py` have 8 connections again, and the loaders that must not be shed have 32 in place of 12. Two paced loaders now run amid a flood.
- The gateway's simulator forbids a refusal during an outage that follows a flood. That new plot changes which plot each seed draws.

## The last changes

Another model tester, which wrote none of them, read the changes from d69c0a80 to 8e134da7, and the earlier model tester's own two, acf49f5c and 88ad5d66. No test, broken switch or row of `models/check` was deleted.

### Eased, and now restored

- **Most tests in `test_overload.py` no longer have the default timers** (34e4acce). `hold-time`, `evict-after` and `node-timeout` are 30 s, and `slow-margin` is 10 s. On a machine at eight times its cores, the tests had failed with `INDOUBT` and with "cannot confirm that it still leads the shard".
  That is a change of a fault test's timing after a failure, and the product was not mended. Those tests would now miss a flood that starves the primary's rounds for seconds.
  One test of shedding keeps the defaults, and demands right answers for other clients, the same epoch and three copies. But no test there shows that, with the defaults, a flood gets no other error than shedding, or that 32 loaders get none.
  With the defaults put back, the model tester's three runs of the file passed all 42 cases at a load average of about 70 on 32 cores. The change was then reverted.

### As strict

- **Two waits for shedding** have 60 s in place of 20 (d3fd21cb). They wait for a condition, and neither test is about how soon it comes.
- **The clients of `test_a_failover_and_its_backlog_are_only_a_wait`** send a request again once, where they could do so twice. The model tester ran each form eight times. All passed, and no client reached a third try, so the load is the same.
  But both forms also passed eight of eight runs with `Scheduler::excuse` switched off. So this test does not guard the excuse of a failover's backlog.
- **Two tests of how nodes divide a machine's memory** allow 80% of a share of 3.5 GiB or more, where they allowed half (967d2802). That is the intended default, and the bound is as tight. A new test demands the exact limit on each side of 3.5 GiB.
- **`test_a_stopping_node_still_redirects...`** (88ad5d66) keeps its last three assertions and its pause of 0.5 s. Its first write may no longer get `OK`. It passes, and it fails on 55b1dd88 with a closed connection.

### Stricter

- **The light loads beside three closed loops** (acf49f5c) only add requests and assertions. An empty `errors_by_cause` stands for no errors. They are still easier than the 2,000 requests a second of before, as is said above.

## The changes after 8e134da7

These came with the standby, clients' caches, the history and the search for rare failures. A model reviewer, which wrote none of them, read them up to 70298f7e. Every verdict comes from reading. No row of `models/check` was deleted.

### Eased, and then restored

- **The simulator's operator was allowed to recover a shard whose every log is doubted or damaged** (1e66e469). Plan 107 of those that once failed had begun to fail again, and the judge was changed where the product was not. A folder that was put back had caught up, and its node died before it sealed the folder again.
  The rules let such a shard stay down, and no check of data is looser. But the old judge demanded that the shard come back by itself, so the known issues now list the gap. The change has since been [reverted](rare-failures.md#a-folder-was-admitted-before-it-was-sealed-again), and the failing schedule is an open plan.

### Looser

- **`test_a_recovery_is_recorded_and_a_look_is_not`** demanded at least one record of the recovery for a while, and would have missed a record that is made twice. It is exact again: one record for the roll, and one more only if the shard was revived too. That a look leaves none is now checked directly.
- **`test_a_replica_answers_reads_and_redirects_the_rest`** has a `hold-time` of 60 s. It causes no fault, but it no longer shows that its large reads are answered within the default.
- **The switch `B7_drained` was added to the product and removed again** (645bae76), because the drill did not catch it. The model still has it, but nothing in CI shows that a test would notice a promotion that does not wait for the last changes.

### Wrong or outdated, and fairly replaced

- **Loads with a fixed rate may pipeline eight requests.** That is another workload for many fault tests. The rate, timeout and assertions are the same, and more requests are in flight at a fault. Replies that take over 12 ms no longer fail those tests, which is no promise.
- **The gateway's simulator** excuses a subscriber that was passed to the gateway which the trial then stops, and only that one. It also moves no slots out of an empty shard, which used to crash it.
- **`test_a_failover_outlasts_chatter...`** deletes the history's file, since a restart no longer forgets. **The drills** do not spend their corruption on that file, so they pick among the same files as before.
- **The test of a client that does not read** sends its first transaction again if that is refused. **The test of a migration's target** starts the tool through a second gateway. Their limits and assertions are the same.
- **Several checks of a log** wait for their line.
- **A gateway's `INFO`** must give the cluster's count of keys, **`HELLO`** must name `redis`, and **`MONITOR`** is not compared with a node's. Each follows an intended change.
- **`models/standby.pml`** excuses the writes that a recovery took, of which its earlier rows have none. A new check guards the confirmed ones.
- **Four unit tests of pairings** moved to `tests/sim/standby`, where each also has a broken switch. **The script of an unsaved full copy** no longer demands protocol level 2, which had kept it from any verdict.

### Stricter

- The tests of shedding have the default timers again, and the test of a moved folder no longer waits for its first seal.
- The gateway's simulator no longer excuses the close of an unconfirmed subscriber at level 2.
- The load of `test_an_outage_is_charged...` always keeps its rate.

### The reviewer's own change

The audit's judge allows a gateway's `INDOUBT` after 2 s in place of 30 s, if the reply says that the shard is down and a request for other shards was behind the write. [The check of the promises](../runs/promises-checked-for-0.3.0.md#what-was-wrong-in-the-check) says why.
