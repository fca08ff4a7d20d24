# The independent check of 56c292e

Model testers that had not seen `src/` or the simulator listed what the manual promises, and checked it from outside. The
drills came from the same project as the server, so a second recorder and judge were written too: `tests/audit`.

## How the second checker works

The drills search for an order that explains the replies. The audit avoids the search, so the two are unlikely to share
a mistake. Each write leaves a unique token in its object, and the final contents then say which writes happened and in
what order. The judge holds every reply against that order, against real time, and against a small model of the commands.
Sets, hashes and sorted sets that are written by bare commands show no order, so their sizes get upper and lower bounds.
One more client a slot sends numbered transactions over a wide choice of commands, which are then replayed on Redis.

```sh
make cluster-test TESTS=tests/audit                                   # seven faults, about 10 s
sudo tests/audit/all.sh 3600                                          # all 40 kinds, with each setting of ack-after
tests/audit/audit.py observe HOST:PORT --dir D --duration 120         # faults caused from outside; see boot.sh
```

`all.sh` gives each node a network namespace and an ext4 file system in an image. A power cut shuts that file system
down without flushing its journal, so unsynced data, names and renames are really lost.

The audit can fail. The short test forges sixteen errors into a real record, and each must be reported as its own kind. It
then rolls the real cluster back to a backup, and the judge must report lost writes. It also found findings 2 and 4, and reproduced 1.

## The claims, and what checked them

"Audit" is `tests/audit`, with the names of its episodes, and "drill" is `quorate drill random`. "Apart" means also on
separate machines.

| Claim | Page | Checked by |
| --- | --- | --- |
| No acknowledged write is lost | promises | Audit, on strings, lists, streams, hashes, sets, sorted sets and geo; drill; apart |
| A refused write never happens; any other happens once at most | promises, errors | Audit; drill; apart |
| Each key is linearizable; a transaction, script or function is one step; `WATCH` holds | promises, scripting | Audit; drill; apart |
| Bitmaps, stream groups, field expiry, renames, copies and stores keep Redis's results through faults | collections | Audit, against Redis or its own model; apart |
| A key expires neither early nor late | promises | Audit; drill, also with clock steps; apart |
| One node for a slot and epoch, and the epoch never falls | promises | Audit and drill, by `FENCE`; apart |
| A woken or cut-off primary acknowledges nothing and serves no stale read | promises | Audit's patient clients in `pause`, `stutter`, `partition`, `one_way`, `partial`; drill; apart |
| A dead shard fails only its own slots | promises | `dead_shard` |
| A shard never comes back old or empty by itself | promises, durability | `two_old_folders`, `last_copy`, `lost_racks`, `shard_blackout`; apart. **Finding 1** |
| Promotion within 10 s, and full strength within 60 s | promises | Audit, after each fault; drill; apart. **Finding 4** |
| Every decision has a majority | promises | Audit; drill. Both rest on the nodes' own reports. **Finding 3** |
| A node with an old, damaged or empty folder catches up first | promises | `old_folder`, `empty_folder`, `corrupt_folder`, `cut_folder`, `kill_in_catch_up`, `forget`; drill |
| A pipeline is refused in order | promises, limits | Audit; drill; apart |
| Copies are equal, also after writes that depend on chance or the time | promises, scripting | Audit, by `QUORATE DIGEST`; drill; apart |
| `ONCE` applies once, repeats its first reply, and travels with its effect | once | Audit: at once, at the round's end, after `recover` and in a restored backup, also around scripts; drill; apart |
| The cluster returns by itself after `kill -9` or a stop of all nodes, also with one spoiled replica a shard | promises | `cold_start`, `cold_start_damaged`, `terminate_many`; drill. **Finding 2** |
| With `ack-after disk`, a power loss loses nothing and needs no operator | durability | `power_cut`, `shard_blackout`, `blackout`, `blackout_amid_change`, with rings gone and left; apart |
| With `memory`, a power loss is refused with a reason, and `WAITAOF` survives `recover` | durability | The same |
| With `disk`, `recover` loses nothing when a machine stays dark | durability | `dead_machine` |
| SIGTERM, a hand-over, a drain and a resharding leave no `INDOUBT` | operations, cli | `terminate`, `rolling_restart`, `hand_over`, `drain`, `drain_rack`, `reshard` |
| A resharding is carried out by the servers, through crashes | cli | `reshard_crash`, `havoc`; drill |
| Scripts and functions survive failover, restart and slot moves; deleted keys stay so, also after `FLUSHALL` | scripting | Audit, in every round |
| A backup is one confirmed position of each shard, with expiry times and scripts, and fits another size of cluster | backups | Audit: rounds end with a backup during a crash, pause or hand-over, which is restored and judged |
| A full or failing disk gives no wrong answer or crash | promises | `full_disk`, `broken_disk`, `hand_over_past_a_full_disk`; drill |
| Nor does a slow disk or a clock step | promises | Drill only |
| A release runs beside the last one, and opens its files | operations | Audit with `--upgrade-from` a build of `ae0df52` |
| `recover` asks first; new addresses; a huge command; the package and the unit | cli, operations | `tests/cluster` only |
| Limits, ACLs, monitoring, pub/sub, speed | their pages | `tests/cluster`, `tests/compat` and `bench/` only |

## What was run

### An hour on one machine, and the fixes after it

All on nine cores of a shared 32-core machine, with a load average of 30 to 220 and `compact-after=1mb`. Three fixes that the simulator
called for came after the hour had begun, so the last commit had only the short runs.

| Code | Run | Result |
| --- | --- | --- |
| `c9e8737` | `all.sh 3600`, `memory` | Held for the hour: about 750 episodes, 3.0 million answered requests, 14 backups. Its 71 recoveries lost 0.61 s of writes at most, and none that `WAITAOF` covered |
| `c9e8737` | `all.sh 3600`, `disk` | **Failed after 5 minutes, by the audit's own fault**; see below |
| `c9e8737` | `quorate drill random`, six runs of 570 s with each setting; 1 to 5 shards, 1 to 3 replicas | All passed: 18.2 million answered requests |
| `9d30a37` | `audit.py machines`, `disk`: two runs of 34 minutes side by side, one with the failed run's seed | Held: about 980 episodes, 3.2 million requests, and 0 of 1.65 million writes lost |
| `9d30a37` | Two audits of 200 s and two drills of 180 s, aimed at resharding; audits of 330 s with TLS between nodes and with `backlog-memory=1mb` | Held |
| `7dce1f4` | An audit of 420 s with each setting; 240 s of cold starts, the first an upgrade from `ae0df52`; a random drill of 150 s | Held |
| `9e18054` | Three audits of 250 s, two of them aimed at `recover`; the drills `blackout`, `stays-dark`, `older-folders`, `dead-shard` | Held |

In the failed run a shard stayed short of a copy, and its only spare said that it could not write its log. That was true. The audit
had deleted its disk filler without a sync, and the next power cut brought the 258 MB file back, as the disk's image showed. Every
slot was served, but that round's history was not judged. `0ae1472` syncs the deletion. So `disk` has had 68 minutes of audit, but no unbroken hour.

### On separate machines

Virtual machines in three racks ran two clusters side by side, one for each setting of `ack-after`. Another machine
recorded, with `audit.py observe`. A power loss there kills the processes and drops unsynced writes. It keeps `/dev/shm`, so the
rings were deleted or left on purpose. The nodes were stopped at one instant first, since the machines lose power in turn.

On the code of `9d30a37`, six machines with twelve nodes a cluster. Every audit held. No lost write had been covered by `WAITAOF`.

| Fault | `memory` | `disk` |
| --- | --- | --- |
| Power, a shard's machines, rings gone | That shard refused and said why; `recover` lost 43 writes of 0.12 s | Back by itself in 2.7 s; nothing lost |
| The same, rings left | Back by itself in 3.6 s; nothing lost | 3.7 s; nothing lost |
| Power, every machine, rings gone | All refused; 65 writes of 0.18 s | 5.1 s; nothing lost |
| The same, rings left | One shard of three refused; 23 writes of 0.05 s | 5.6 s; nothing lost |
| The same during a resharding, rings gone | All refused; 22 writes of 0.07 s | 5.7 s; nothing lost, and the resharding went on |
| Seven full, one-way and partial partitions, 10% loss with delay, a pause, three power losses of one machine, and five reshardings meanwhile | 385,000 requests; longest outage 4.0 s | 351,000; 4.4 s |

The times after a power loss include cutting and restarting the machines one by one. The longest outages in the last row are a three-way
split of 4 s, in which no side has a majority. Two racks that lose only each other cost 2.2 s.

An earlier run, on `f16cd75` and nine machines, had the same network faults and found nothing either, by the audit or by
`quorate drill observe`. With `disk` it lost none of 455,000 writes, through six power losses of every machine. But three of its six audits
ended as failed, through the check's own faults. Twice the next power loss came while the judge was still reading, and the `memory`
cluster rightly refused the reads. Once the digests were never seen equal, because `ONCE` tokens were expiring and the
copies were asked in turn; they were equal later. Digests are now compared at equal offsets.

### While the code was still changing

On one shared 32-core machine, whose load average ran from 30 to 500, following the newest commit from `f16cd75` to `acc4ee6`.

| Run | Amount | Result |
| --- | --- | --- |
| `audit.py machines`, both settings, both kinds of I/O | 28 runs of 300 s; 7.5 million answered requests | All held |
| `quorate drill random`, 1 to 5 shards, 1 to 3 replicas, new seeds | 23 runs of 180 s; 15.2 million | All passed |
| Upgrades from `ae0df52`: rolling, by `kill -9` of all, and by a power cut | 4 runs, on `6f8c4b4` and `e357666` | All held |
| `audit.py local --ballast 80000`, up to 1.9 million keys | 2 runs, one seed | The first crashed the audit, which did not expect `DIGEST` to refuse while keys expire. The manual now says so. The second held |

### Earlier

Up to `553ebdd`, on one machine: 34 random drills (107 minutes, 18.8 million answered requests) and 15 audits (4.7 million)
with no real power cut. They gave findings 2 and 3.

## What was found

**1. With `ack-after disk`, a shard came back old and said nothing** (`44e1b42`). Kill a shard's three copies, put older
folders back on two, and start those two. The shard served the old value, and overwrote the intact third copy when it
returned. The default setting refused, so the stricter setting was the weaker. The random drills could not see it, because
an episode spoils one folder at most. `08eca53` fixed it where a ring survived, and it still showed on `ae0df52` where none
did. Since `72c1918` a synced log takes over only when every in-sync copy has been heard of, and `two_old_folders` then passed 16 of 16.

**2. A cold start with one old folder needed an operator** (`27c0ad7`, by the audit). Eighteen nodes were killed in a
loop. In those milliseconds one replica saw its two peers die, took over, and was recorded as the only in-sync copy.
It was the one that then got the old folder, so the shard refused its slots although the other two were whole. The refusal
was safe, but the manual promised a return. Since `baefa24` such a claim waits for 320 ms, and the promise now asks for three
copies in sync. The audit's faults were left as they were, and a run with 21 damaged cold starts then passed.

**3. The first four random drills failed on "majorities"** (`d5016d8`). The note that a resharding has begun has the kind
`move` and lists no voters, and the drill took it for a ballot. No decision lacked a majority.

**4. A hand-over stalled a shard for 33 s** (by the audit). It was asked for while the other replica's disk was full. The
primary could not drain, and put off the eviction for as long as the heir kept asking. Fixed in `affc522`;
`hand_over_past_a_full_disk` aims at it.

**Missed.** The loss in `recover` that `9e18054` fixed was found by the simulator. Some 100 recoveries here did not meet it.

## Changes to fault tests

Each change to an existing test in `tests/cluster` and `tests/drills` was read, up to `2dd2965`.

| Change | Verdict |
| --- | --- |
| `8e8a720`: a catch-up test kills its replica, where it had paused it | Not as strict: a paused replica's return with no snapshot went untested. `08eca53` added a test for it |
| `8e8a720`: three tests wait for a state before they check it | As strict about what they name |
| `2511595`: the test against Redis moves to the shared fixtures | As strict |
| The drill skips `move` events with no shard and epoch 0 | As strict, judged by its effect. Of 2,142 events it skips the 16 notes, and all 542 real moves list a majority |
| `130321a`: the test of new addresses moves to its own file; five tests share a helper | As strict: the same steps and assertions |
| `7a1f2a4`: network drills are skipped unless run as root | As strict for root. An ordinary user who may open `/dev/net/tun` now skips them |
| `ead8f49`: the reshard by weight runs at 1,000 requests a second, not 10,000 | Stricter: the old code failed at the lower rate |
| `ead8f49`, `ffce907`, `f5da11d`: three tests of huge values and commands raise `hold-time` | As strict about what they name. They no longer show that a client gets no `TRYAGAIN` meanwhile, which nothing promises |
| A new test was eased: a pipeline's replies must come in one piece in 475 of 499 tries, not 49 of 49 | Looser in number, and no fault test. The fault that it guards against gives 386 and 460 splits on `ae0df52`, so it still fails there |

The five files of `tests/cluster` with such changes also pass as they stood at `ae0df52`: 45 of 45 on `2bb7ab6`.
The scenarios' own limits live in `src/tools/drill`, which was not read.
