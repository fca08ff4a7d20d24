# The independent check

Model testers that had not seen `src/` or the simulator listed what the manual promises, and checked it from outside. The
drills came from the same project as the server, so a second recorder and judge were written too: `tests/audit`.
This page has the check of the release after 56c292e. [The check of 56c292e](independent-check-56c292e.md) explains how the judge works, and
lists the older claims, all of which are still checked in every run.

```sh
make cluster-test TESTS=tests/audit                                           # 15 faults and the planted violations
sudo tests/audit/audit.py machines --dir D --duration 3600 --keep-going       # every kind of fault, default settings
tests/audit/audit.py observe HOST:PORT --gateway HOST:PORT --dir D            # faults caused from outside; needs only Python
tests/audit/audit.py judge --dir D                                            # judges the record that observe saved
```

A run has twelve nodes in three racks and two gateways. Each has a network namespace, and each node an ext4 image whose power can be cut. The first
gateway is never stopped, so nothing excuses its errors but a shard that is down. About 100 clients work on six slots: directly, at replicas and through the
gateways. A subscriber listens at every node and gateway. A seed fixes the order of the faults, but not their timing.

## The claims, and what checks them

| Claim | Page | Check | Aimed at by |
| --- | --- | --- | --- |
| 1. No acknowledged write is lost | promises | Each write's token is in the final contents | all |
| 2. Each key is linearizable, and a transaction or script is one step | promises | Every reply fits the final order and real time, whichever way it came | all |
| 3. One node for a slot and epoch | promises | `FENCE` in transactions, also through gateways | all |
| 4. A dead shard fails only its own slots | promises | The other slots take writes, also through a gateway | `dead_shard` |
| 5. Promotion within 10 s | promises | Every slot takes a write in that time, also through a gateway | all that a shard survives |
| By default, a power cut loses nothing and needs no operator | durability | As 1, and full strength within 60 s | `blackout`, `shard_blackout`, `blackout_amid_change`, `havoc` |
| No write is acknowledged or seen before it is synced; other reads wait for no disk | durability | With a shard's three disks frozen, only a read of an idle key is answered | `stuck_disks` |
| `ack-after` changes live | durability | Back to `disk`, and then a power cut | `back_to_disk`. **Finding 5** |
| A gateway runs each write once, with its true reply | gateway | As 1 and 2, for plain writes, pipelines, transactions, `WATCH` and scripts | all. **Finding 2** |
| That covers blocking pops | gateway | A queue that only one gateway's clients use loses, repeats and passes over no job | all |
| One client's commands for a slot keep their order | gateway | Pipelines, sent at once or bit by bit, with transactions, blocking pops, commands over many slots and 1.1 MB requests among them | all |
| `TRYAGAIN` means that it did not run | gateway | A refused token is never in the final contents | `shatter`, `dead_shard`, `cut_gateway` |
| No error through faults | gateway | None at all in a fault that each shard survives. Otherwise `TRYAGAIN` only after 2 s without a write, `INDOUBT` only after 30 s, and no wait over 45 s | all. **Findings 2, 3 and 6** |
| A gateway that dies, sleeps or is cut off does no harm | gateway | As 1 and 2 | `stop_gateway`, `stop_gateway_in_failover`, `pause_gateway`, `cut_gateway`, `strand_gateway` |
| Gateways follow `quorate recover` | gateway | They take writes afterwards | `lost_racks`. **Finding 4** |
| Subscribers move to the new primary | gateway | One that subscribed before a round's faults hears every slot after them | all |
| Reads at replicas are never stale | clients | As 2, for plain reads, pipelines and `EVAL_RO` | all |
| A message or notification leaves only once its write is safe | limits, notifications | Its write is in the final contents, and no request that began after it was heard misses that write | all |
| A message comes at most once, and a node's events in order | promises, notifications | Counts for each subscriber; events are counted over all nodes | all. **Finding 1** |
| A stopped script leaves no effect | scripting | Neither its writes, nor its transaction's, nor its messages ever show | all, for memory; `endless_script`, for time |
| Cursors work across failovers and moves | compatibility, gateway | Slow scans of growing collections, by all three ways, and `SCAN` through a gateway, miss nothing | all |
| A sick copy is dropped, and a sick primary hands over | configuration | A copy that is 40 or 150 ms of round trip away leaves the in-sync set within 15 s, with no error at gateways | `slow_machine`; also `lossy_machine`, `slow_then_dead`, `stuck_disk` |
| A silent rack is failed over early, and safely | design-detection | As 1 to 3, with silences of about that length. The waits are logged, not judged | `pause_rack`, `stutter_rack`, `vanish`, `flicker` |
| A deposed primary is repaired | durability | It crashes or loses power meanwhile, and is then asked to lead. Digests must agree | `deposed`, `partition`, `one_way` |
| Only named keys with an expiry are evicted, and they stay gone | eviction | Keys with an earlier expiry, a named key without one and a named `ONCE` token outlast a full shard and a crash | `eviction` |
| `quorate set` reaches every node, for good | live-changes | Nodes that answered have it at once; all have it after a crash, also one that was away or emptied | `live_setting` |
| Restoring one shard touches no other | backups | Its slots equal the backup, and the rest are as before | the end of most rounds. **Finding 7** |
| RESP3 gives the same answers | compatibility | Half of the clients speak it, and each reply must be in the protocol agreed | all |
| No promise depends on a clock | promises | As 1 to 3, with some nodes' and gateways' wall clocks 2 s to 2 h ahead or behind. A key that was seen gone never returns | `clock_step` |
| A removed password stays removed | live-changes | A node that was down during the change never serves it, also after a further crash. The user's rights hold at every node and gateway | `revoke_password` |
| The cluster secret rotates with no error | live-changes | A node crashes or sleeps in the midst of it. Afterwards a node with the old secret cannot join | `rotate_secret` |
| The authority changes with no restart | live-changes | At the end no one trusts the old one, and a rack's loss is still survived | `rotate_certificates`, with `--tls` |
| A migration's cut-over has every acknowledged write | migration | Into Quorate and out of it, while each primary is killed. The target must equal a replay on Redis | `test_audit_migrate.py` |

Not checked here: HyperLogLog, limits and speed. The audit
cannot tell a repair from a full copy, and takes the nodes' word for their votes.

## The judges can fail

`test_audit_traffic.py` plants violations, and each must be reported as its own kind. Five go into a real run: a stale read at a replica, a write that
runs twice, wrong contents after a restore, a subscriber that hears nothing, and a scan that misses keys. The rest are small written histories, each beside a
correct one that must pass. The checks of live settings, of a slow copy's eviction and of gateways after a recovery are plain comparisons, with no planted case.

One was also tried on real nodes: `stuck_disks` against `ack-after memory` reported both an unsynced acknowledgement and an unsynced read.

## What was found

No run lost an acknowledged write with default settings, ran a write twice, or gave a stale read. Five findings were the gateway's, one the nodes' and one a tool's.

**1. A subscriber at a gateway heard one message twice** (`7728578`). The message reached the subscriber's node at once, and the other nodes only when a split
had healed. The gateway had moved the subscriber meanwhile. A rolling restart did the same within 5 ms. Since `9e8dddd` such messages carry ids.

**2. Writes got `INDOUBT` at a healthy gateway after reshardings** (`1645662`). A shard answered `FORGOTTEN` with a horizon two and then four minutes in the
future, in a cluster that was three minutes old and had one clock. No write ran twice. Fixed in `9e8dddd`.

**3. A gateway held pipelines far past its limits** (`1645662`). With two racks emptied, nodes kept redirecting to nodes that could not serve, and a pipeline got its last
error after 63 s, and in the hour below after 363 s. It first showed as the audit's own slowness in stopping its clients, and no judge looked for it. One does now. Fixed in `9e8dddd`.

**4. After the recovery of a lost roll, every gateway was useless until restarted** (`1645662`). The cluster had a new id. The audit at first restarted the gateways
itself. Since `9e8dddd` they follow the recovery, and the audit demands it.

**5. A power cut just after going back to `ack-after disk` needed an operator** (`680bbf3`, three times). Status already said `disk`, but an idle shard had not yet
marked its logs as synced. Nothing was lost. Over 25 tries with busy shards passed, and the first guess, that an idle shard never marked them, was wrong: the window
was 350 ms. Since `42d6de3` it is one sync long.

**6. `INDOUBT` came up to 0.6 s before `--doubt-time`** (`653528b`), for shards that were down for good. Its cause was not traced. It has not shown since `9e8dddd`, which reworked those deadlines, in
runs with over 1,000 such replies.

**7. `quorate restore` stopped half done when the cluster moved a primary of its own accord** (`66d2f46`). It had deleted the shard's keys, and then got `READONLY` because the
rebalancer had handed the shard over. No node had failed, and a second run restored everything. But the rebalancer acts 10 s after a failure, which is just when people restore.
A `CLUSTER FAILOVER` during a restore reproduced it in five tries of seven. Since `43d1101`, a restore with `--replace` loads such a shard again at its new primary. One without it
still stops, as the manual now says.

**The audit's own faults.** Its planted fencing error could pick a read that had no fence, which failed the test before it was landed. And it blamed a restarted gateway
when an idle client found its old connection closed. It now excuses a lost connection only if that was made before the gateway was stopped.

On the frozen code it took the cluster for whole just after two racks were emptied, when no node had noticed yet. So it skipped the recovery that every node then asked for, and could not read the data back.
Full strength now also needs every in-sync copy to be a node that is running.

An observer once blamed a gateway for closing a connection in a blackout. Its clients had ignored the answer to `AUTH`, which is `TRYAGAIN` once a gateway has reached no node for 10 s, and a
connection that is not logged in is closed for a large request. A trial showed such closings only behind a refused login, though that one request was not traced. Clients now
stop at a refused login, and the manual now tells of that answer.

The audit also demanded that a copy 40 ms away be dropped on any machine, and one run failed on that, just after other work had raised the load average to 660. The manual lets such a copy stay
where sound replicas often take 10 ms. That run did not record whether they did. Now the copy may stay only if another shard's metrics show it, and must then go at 150 ms. A second reader
accepted that change, and called it slightly lenient.

**Not a breach, but slow.** Some writes at a gateway waited about 6 s after a shard's power cut, although the shard was back within a second. A trace of such faults showed only blocking pops waiting that long, and some of the
audit's pipelines hold writes behind one. In a trial, the same node lost power and was the primary again within seconds. A blocked client then got its job 3.5 to 5.1 s late in five tries of seven, and at once in the other two. No job was lost.
Presumably the gateway's idle link learns of the restart only from a probe. That was left as it is.

## A clean machine

The README and the deployment guide were followed on a fresh Debian 12 from `debootstrap`, as a user with `sudo`. That covered `make run`, the drill, the package, three machines' worth of
nodes with TLS, and the procedures for users, settings, rotation, draining and backup. It had no systemd, so nodes were started from a shell. Four things went wrong, and are mended:

- `make run PORT=8000` refused the folder that an earlier `make run` had left.
- `sudo make install` did the whole build as root.
- `make` and `openssl` were taken for granted.
- `make test` passed only for root, since some tests make network namespaces. The cluster tests now run under `sudo`.

For lack of processor time, `make test` was not run whole there. Its packages were installed, its build was configured, and about 100 of the tests that need outside programs were run.

## What was run

All on one 32-core machine that other work kept busy, with load averages mostly of 15 to 90. A fault is one episode, of 59 kinds at first and 63 in the end, and may hold several failures.
Requests are those that were judged.

| Code | Run | Faults | Requests | Result |
| --- | --- | --- | --- | --- |
| `7728578` to `653528b` | 18 short runs, 82 minutes | 1,020 | 5.8 million | 12 failed, with findings 1 to 6 |
| `f0c6d69` | **An unbroken hour**, default settings, seed 100 | 690 | 4.6 million | **Failed** in 11 of 61 rounds, with findings 1 to 3 only. None of 1.9 million writes was lost |
| `fad84d5` to `ff0cf3e`, after the fixes | 5 runs, 39 minutes; three aimed at the findings | 450 | 2.7 million | Held |
| `b6095a8`, the freeze | 9 minutes, default settings, seed 201 | 106 | 0.7 million | Eight rounds held. **The ninth failed by the audit's own race**, and was not judged |
| `b6095a8` | The same seed with that race mended, 16 minutes | 162 | 1.5 million | Held |
| `f9d2f61` | 17 minutes, default settings | 182 | 1.6 million | Held |
| `558d83a`, `f9d2f61` | 3 runs of 7 minutes: small logs and backlog; epoll and light load; `ack-after memory` | 282 | 1.0 million | Held |
| `e384b7a` | 7 minutes, default settings, starting with two shards | 79 | 0.6 million | Held |
| `f7bc652` | 2 minutes, default settings, without `lost_racks` | 31 | 0.3 million | Held |
| `7b4c0d0` | 29 minutes, default settings; cut short from outside | 275 | 2.6 million | Held |
| `66d2f46` | 13 minutes, default settings | 82 | 1.1 million | **Failed** in its twelfth round, with finding 7 |
| `fe45035` | 10 minutes with TLS, aimed at the newer claims | 26 | 0.9 million | **Failed**: the slow copy that stayed, above |
| `fe45035`, `570879c` | 30 and 21 minutes, default settings | 486 | 4.9 million | Held |
| `f9080fb` | **An unbroken hour**, default settings, seed 70901 | 523 | 5.7 million | **Held** in all 63 rounds. None of 2.6 million writes was lost |
| `f9080fb` | 13 minutes with TLS | 30 | 0.9 million | Held |
| `f9080fb` | 12 minutes with `ack-after memory` and small logs | 83 | 1.0 million | Held. Its recoveries lost 204 writes, as that setting allows, and none that `WAITAOF` covered |
| `dfbd7c8` | 9 minutes, default settings; stopped because the code changed | about 85 | 0.9 million | Held |
| `7b4fd1e`, the final code | 6 minutes with TLS: users, secrets, certificates and clocks | 8 | 0.4 million | Held |
| `7b4fd1e`, the final code | **An unbroken hour**, default settings, seed 70946 | 664 | 5.8 million | **Held** in all 67 rounds |

The first hour began before the gateway's fixes. It had 18 repeated messages, one early `INDOUBT`, and 38 requests held for over 45 s. About 14 of its minutes went on waiting for the last clients before its 12 recoveries,
mostly through finding 3. It left out `back_to_disk`, and the pipelines that mix transactions, blocking pops and large requests came later.

In every run, default settings are how the nodes start: notifications are turned on in every other round, and a few episodes change a live setting and reset it. A few trials of under five minutes, made while writing the audit, are left out.

## The hour on the final code

`audit.py machines --duration 3600 --seed 70946 --keep-going` ran once on `7b4fd1e`, with load averages of 35 to 75 from other work. It played 62 kinds of fault, each 10 times or more. The 63rd,
`rotate_certificates`, needs TLS and held in its own run. Migration is checked by a test of `make test`, not by the hour.

| Claim | Judged | Verdict |
| --- | --- | --- |
| 1. No acknowledged write is lost | 2,662,642 writes | Held: none lost |
| 2. Each key is linearizable | 5,652,398 answers, of which 818,718 at replicas and 2,259,671 at gateways; 192,320 transactions replayed on Redis | Held |
| 3. One node for a slot and epoch; each decision has a majority | The fences in those answers; 893 take-overs, 734 FAILs and 822 renewals | Held |
| 4. A dead shard fails only its own slots | Each `dead_shard` | Held |
| 5. Promotion within 10 s | Each fault that a shard survives. Writes took over 3 s to resume three times, and 4.4 s at worst | Held |
| A power cut needs no operator | `quorate recover` ran 11 times, all in episodes that destroy more than the design survives | Held |
| A refused write never runs, and none runs twice | 103,955 refusals, 80,000 unknown outcomes, 179,215 `ONCE` tokens, 329,184 jobs | Held |
| A gateway gives no error in a fault that the shard survives | Its 8,877 `TRYAGAIN` and 354 `INDOUBT` all came in harder faults, or at the gateway that was being stopped | Held |
| Messages and notifications | 2.1 million heard | Held |
| Cursors; stopped scripts | 24,513 scans; 1,844 scripts | Held |
| Backups, and restoring one shard | 35 of each | Held |
| A slow copy is dropped within 15 s | 10 copies, none excused. Eight went within a second, one after 2.6 s and one after 14.4 s | Held, once narrowly |
| Clocks, users, the secret, live settings and eviction | Their episodes | Held |

These are the longest waits of any write at a gateway, for each episode, in seconds. They are upper bounds: the audit's own clients share one busy core, and a wait that began in one episode
also counts in the next. The longest of all was 6.4 s. Those near 6 s resemble the late blocking pops above, but were not traced one by one.

| Episode | Count | Median | Worst |
| --- | --- | --- | --- |
| `kill` | 22 | 0.19 | 5.8 |
| `kill_rack` | 10 | 0.20 | 0.23 |
| `pause` | 21 | 0.45 | 1.1 |
| `pause_rack` | 10 | 0.30 | 3.7 |
| `vanish` | 11 | 0.34 | 1.4 |
| `slow_machine` | 10 | 0.60 | 6.4 |
| `stuck_disk` | 11 | 0.32 | 2.1 |
| `blackout` | 10 | 1.6 | 6.1 |

## On separate machines

Two earlier attempts [gave no verdict](the-peak-on-real-machines.md): the observer was still judging when the machines were needed for something else. It now saves its record first, and stops on SIGTERM.
The commands were then rehearsed in network namespaces before any machine was used.

Nine one-core virtual machines in three racks ran 18 nodes with default settings, as five shards and three spares. Two further machines each ran a gateway and an observer, which
tested eight slots directly, at replicas, through that gateway, and through another on the first server. A power loss drops unsynced writes, and the rings were deleted before each restart.
Both records were judged on the spot, and again later with the replay on Redis.

Every claim that an observer checks held in all three runs. It does not check backups, live changes, eviction or slow copies' removal, which need its own hand on the cluster.

| Code | Requests | Acknowledged writes | Lost |
| --- | --- | --- | --- |
| `798b4d8` | 652,000 | 289,000 | 0 |
| `dfbd7c8` | 569,000 | 248,000 | 0 |
| `7b4fd1e`, the final code | 609,000 | 270,000 | 0 |

Each run had these faults once, in 305 s. The figure is the longest time in which a tested slot took no write, in seconds. The clients' own rests make gaps of up to 0.25 s with no fault at all.
The machines' processors differ by up to a factor of two, and their network is a software tunnel.

| Fault | `798b4d8` | `dfbd7c8` | `7b4fd1e` | Longest wait of a write at the observers' gateways, on `7b4fd1e` |
| --- | --- | --- | --- | --- |
| A rack is cut off for 20 s | 0.32 | 0.30 | 0.26 | 0.21 |
| A rack can hear but not send, for 15 s | 0.26 | 0.47 | 0.39 | 0.35 |
| Two racks lose each other for 15 s | 0.20 | 0.50 | 0.21 | 0.23 |
| A machine's packets are 80 ms late | 0.23 | 0.21 | 0.32 | 1.27 |
| A machine loses 20% of its packets | 0.41 | 0.32 | 0.19 | 0.25 |
| Every server loses 2% | 0.20 | 0.42 | 0.21 | 0.15 |
| A machine is paused for 20 s | 0.21 | 0.53 | 0.46 | 0.47 |
| A machine loses power | 0.34 | 0.59 | 0.37 | 0.36 |
| A rack loses power | 0.35 | 0.28 | 0.25 | 0.28 |
| Every server loses power for 10 s | 11.7 | 11.7 | 11.7 | 11.8 |
| The same for 5 s | 6.6 | 6.5 | 7.2 | 7.2 |

The observers' gateways gave errors only in the last two faults, and all were `TRYAGAIN`. No operator was needed. In the first run the rebalancer handed one shard away and back within 65 ms, which cost no error.
