# Tests that failed once in hundreds of runs

**How it is tested:** Tests that failed once in hundreds of runs.

Each of these failed one full CI run, and did not fail again when it was simply repeated. Both were faults of the product, and both were found by reading the code for what could give the one figure that the failure left.

## A read waited 1.53 s beside a slow backup

In `test_a_slow_backup_ends_beside_heavy_writes_and_holds_up_no_read`, the *second* read took 1.53 s, and every later one under a millisecond. In 24 repeats no read took over 0.13 s.

A gateway sent reads on a second link only once a write had been held for 20 ms. A read that came in those first 20 ms, or while the second link was being dialled, went behind up to 9.6 MB of writes, which the primary then took at 2.5 MB/s. Time was the wrong evidence, since the gateway knows the bytes at once. A read now avoids a shared link that has over 256 KiB in flight, and waits for the second link if that is being dialled. If dials are failing, it takes the shared link as before.

A test with real nodes could not hold writes and still run reads for long enough: with its replicas paused, a primary holds both after 500 ms. So `link_pool_test.cpp` tests the choice itself, and failed without the rule.

## A cut-over to Redis was called off after 37 ms

`test_follows_load_through_a_failover_on_each_side` failed once, and then passed 274 times. The test had lost the tool's own reason; a failed test now prints the tool's log.

The tool takes a dead server for an obstacle while another server lists it as connected. Redis and Valkey dial a dead node every 100 ms, and list it as connected during each try. Polling `CLUSTER NODES` after a kill showed that in 4 of 30,005 answers of Valkey, and in 28 of 41,061 of Redis. That fits the rate, the time and the step of the failure, though nothing proves that it was this run's cause. On a real network a dial lasts longer, so it would be commoner there. A node that a server has listed as failed now counts as up only once its time of the last pong has moved.

## Four failures at a load average of about 200

- **The drill `logger-power-cuts` found no logger.** It cut two replicas' power, and only then capped the links that make the full copy last. The cut took 1.3 s, which is enough for the copy of 20 MB to end and the logger to go. That is by reading the timeline, since the nodes' logs were lost. The cap now comes first, and the checks are the same.
- **`test_clients_that_ask_for_much_and_read_nothing...` saw all 40 hogs served first.** The first guess was a stall of the test. It was a regression: it failed 7 runs of 8, and none on the build before. A turn could overtake only one that was *more* than twice as long, and a small request's is reckoned at exactly half of a large one's.
- **Two tests with a load of 2,000 requests a second timed out,** in `test_live_changes.py` and `test_upgrade.py`. Their clusters carried about 1,000 a second, in one of them from the first second on. They are unchanged.

## A copied folder was not called copied

`test_the_rings_of_deleted_folders_leave_room...` failed 4 runs of 50 on a busy machine. It killed a new cluster's node before the first seal was written, so the copy of its folder had no seal to break. The test is about rings, and now waits for that seal; it then passed 80 of 80. The window itself is still open, and is a known issue.

## A data race at a restart with spare segments

ThreadSanitizer failed four tests of upgrades, in `LogWriter::start`. The snapshot thread removed an earlier run's `spare-N` files while the node was loading, and after each it measured the disk, which reads a log that has not started. Spares count as free space anyway, so that measurement is gone.

## A folder stayed above its bound

`test_compaction_bounds_the_folder_and_loses_nothing[memory]` waited a minute for a folder to fall below 6 MB. In 36 repeats, 4 of 108 folders ended above that, the largest at 7.6 MB.

Under `ack-after memory` one write of the log takes megabytes from the ring, while that test's segments end at 256 KB. Such a file stayed whole if a snapshot began anywhere inside it. And once it was recycled, a segment used only its start.
A write that long now stops where a snapshot begins, and a file that is far longer than a segment is not recycled. Neither rule acts at the default sizes. Of 300 folders, the largest then ended at 4.7 MB. Each rule has a unit test that failed without it.

## Each compaction cost a healthy copy

Under ThreadSanitizer, a rolling upgrade under load dropped healthy replicas as slow about 40 times, and their probations grew until the cluster was not whole once in 90 s. Most took 13 to 24 ms, where the other replica took 2.

The first guess was that the load saturated their threads, and that the truce should excuse that. It was wrong. The load's p99 was either 2 to 5 ms or hundreds of ms, and each node was dropped about every 8.5 s. A profile showed replicas that were a fifth busy, apart from bursts in `Snapshotter::walk`.

A turn of that walk was bounded in bytes: 64 KiB, or up to 16 times that where hashes repeat their names. The next was due 0.5 ms after the last *began*, so a costly walk ran in every turn of the loop, and an answer takes several turns. A shard's copies compact one at a time, so the one at work always stood out.

| Option | Outcome |
| --- | --- |
| Do not compare a copy while it compacts | Not built. A large shard compacts for minutes, and longest on a sick disk. Clients would wait as before |
| Rest for as long as the last turn took | Not built. One turn is already near the bar |
| Fit the steps to a millisecond of processor time | Chosen. Wall time would shrink the steps of a thread that had only been kept waiting |

One shard under the sanitizer, with 17,000 drivers and 670 ops/s, had four drops in a run of 25 s before, and none in one run after. Its worst second's p99 fell from 712 to 279 ms.
Without a sanitizer, nine snapshots of 300,000 drivers took the data thread 187 to 230 ms before and 211 to 262 ms after, on a busy machine. They lasted 1.1 to 1.2 s with either build.

The share of the walk that heavy writes call for is still not bounded in time, since the walk must outrun the log.

## Stalls everywhere convicted a primary

With every thread stalled at random for a quarter of the time, tests lost their primaries to findings such as "6 ms, where a replica took 0 ms". The shortest steady test needed a late echo in three quarters of the groups of 0.7 s, and in under half of the other replica's. Chance gives that, and far more often if the examiner is late and so has fewer groups.

The table counts that test's convictions in 1,500 examinations of a healthy primary. They come from `PathTest` alone, fed with such stalls at all three nodes, and with no early acquittal.

| Stalls, and the gap between echoes | Three quarters of the groups | Nine tenths | Every group, as now |
| --- | --- | --- | --- |
| 3 to 30 ms, 4 ms | 8 | 1 | 0 |
| 3 to 30 ms, 8 ms | 115 | 9 | 2 |
| 3 to 200 ms, 4 ms | 33 | 3 | 1 |
| 3 to 200 ms, 8 ms | 303 | 72 | 24 |

Amid the first row's noise, a true delay of 20 ms is found after a median of 794 ms, where it was 771. The 95th percentile went from 1,469 to 1,690 ms.
Of 101 rows of the scorecard, for sick primaries and for noise, three changed: the median for a starved primary rose by 2 to 15 ms.

Four long stalls in a row still count as a stutter, which convicted 40 and 90 times in the last two rows. The rules for followers are unchanged, and neither change was tried on the noisy real machines.

## A search for the rest

Plain repeats find a failure of one run in hundreds too slowly, so the suites were run under conditions that widen every window. All runs were on a machine with a load average of 90 to 250 on 32 cores.
A wrapper ([its patch](../prototypes/stalled-threads.patch)) held up single threads at random with `ptrace`, which leaves a test's own `SIGSTOP` alone.

| Condition | Tests | Failed | Mostly because |
| --- | --- | --- | --- |
| Every thread stalls for 3 to 120 ms, 8% of the time | 818 | 2 | The wrapper's own doing |
| The same for up to 200 ms, 25% of the time | 1,143 | 21 | A healthy primary was dropped as slow |
| The same for 20% of the time, once that rule was mended | 949 | 4 | Two such drops, a log line, and a test that a new command had outdated |
| Only the product stalls, for up to 150 ms, 40% of the time | 818 | 9 | The load timed out in its own process |
| Only the test stalls, for up to 500 ms, 35% of the time | 1,024 | 0 | |
| The test shares one core with its nodes, at real-time priority | 808 | 0 | |
| A test sees no log line younger than 0.6 s | 51 | 5 | The log was read once |

The last four rows had a `slow-margin` of 10 s, to show what else there was.

### A library on its way called a cut-over off

`test_follows_load_through_a_failover_on_each_side` failed twice under the stalls, at the same step as above. The test loads a library shortly before Ctrl-C. The tool compared the libraries first, and only then waited for the last changes.
So this is a second possible cause of that earlier failure. The tool now compares them after the round, and still before it makes the source refuse writes. A new test failed 10 runs of 10 before, and passed 40 of 40 after.

### Two heirs outbid each other for good on slow disks

In the drill `bad-disks`, a shard had no primary for 10 s. The second heir had won one voter and been outbid. It gave way for 3 s, but that voter favoured it for three slow saves, which was longer.
So it stood again, renewed the favour, and upset the first heir's ballot. Every voter was needed, since a rack was dead. The simulator showed the same once each save drew its own time, from 0.3 to 2.4 s.

| Change | Seeds in which an election took over 8 s |
| --- | --- |
| None | 17 of 200 |
| The second heir believes the first for eight of its own saves longer | 5 of 100 |
| An outbid heir gives way for eight of its own saves | 7 of 100 |
| A voter defers the first heir for 500 ms at most | 25 of 400 |
| A voter's favour lasts for eight saves | 8 of 400, and 17.8 s at worst |
| **The last two together** | 8 of 400, and 13.5 s at worst |

An heir that is no voter may not have saved anything lately, so the voters know best how slow the disks are. The rule was then limited to voters whose saves are slow.
In the seven remaining seeds that were traced, a renewal by a quicker voter came in the middle of the election, which then began again. That is still open.

### Faults of the tests

- **A fixed rate was not always sent.** With one request on each of 24 connections, replies of over 12 ms held 2,000 requests a second back inside the load's own process, where they timed out. A connection may now carry eight.
  That does not help nodes that lack processor time: under ThreadSanitizer a primary with TLS takes 64% of a core at that rate, and four such tests still failed on crowded cores.
- **Thirteen assertions read a log once.** A thread of its own writes the log, so they now wait for their lines.
- **Three tests had a hold time that a request which must succeed could outlast.**

### A folder was admitted before it was sealed again

The new timer for rival heirs shifted the draws with which the simulator varies every later timer. So the kept plans with a `perturbation` ran with other timers than those that they had failed with, and plan 107 failed anew. 1,239 other timings of that plan passed.
A folder that was put back had caught up and been admitted, and its node was killed before it sealed the folder again. After a lost roll such a log proves nothing (F3), so the shard needed `recover`.

The first answer was to let the simulated operator recover such a shard (1e66e469). That was wrong, since it eased a fault test for a gap in the product, and it is reverted.
An added timer now draws after all the others, so the kept plans have their timers back. The gap is a known issue. Its plan is in `open_plans.inc`, where `timers_in_place=1` gives it the shifted draws, and it replays with the fingerprint of the first failure.

`test_the_authority_and_certificates_rotate_under_load` failed once with 185 errors, at a load average of about 110 on 32 cores. No node logged a fault, and 48 further runs at that load passed. The test did not print the errors' causes, and now does. The guess is that the unpipelined load timed out in its own process; that is not proved.

`test_eviction_keeps_pace_with_large_values[hashes]` failed once under ThreadSanitizer, before its check began: the script that fills the node passed the default `script-time` of 1 s. The filler now writes the same keys in ten calls. No setting or assertion changed.
