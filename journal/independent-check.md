# The independent check

A tester who had not seen `src/` or the simulator listed what the manual promises, and checked it from outside. The
drills came from the same project as the server, so a second recorder and judge were written too: `tests/audit`.

## How the second checker works

The drills search for an order that explains the replies. The audit avoids the search, so the two are unlikely to share
a mistake. Each write leaves a unique token in its object, and the final contents then say which writes happened and in
what order. The judge holds every reply against that order, against real time, and against a small model of the commands.
Sets, hashes and sorted sets that are written by bare commands show no order, so their sizes get upper and lower bounds.

```sh
make cluster-test TESTS=tests/audit                                   # seven faults, about 15 s
tests/audit/audit.py local --dir D --duration 600 --set compact-after=1mb
tests/audit/audit.py observe HOST:PORT --dir D --duration 120         # faults caused from outside
```

It can fail. The short test forges eleven errors into a real record, and each must be reported as its own kind. It then
rolls the real cluster back to a backup, and the judge must report lost writes.

## The claims, and what checked them

"Audit" is `tests/audit`, "drill" is `quorate drill random`, and "probe" is a script that was run once and not kept.

| Claim | Page | Checked by |
| --- | --- | --- |
| No acknowledged write is lost | promises | Audit, on strings, lists, streams, hashes, sets, sorted sets and geo; drill |
| A refused write never happens; any other happens once at most | promises, errors | Audit; drill |
| Each key is linearizable; a transaction or script is one step; `WATCH` holds | promises, scripting | Audit; drill |
| A key expires neither early nor late | promises | Audit; drill, also with clock steps |
| One node for a slot and epoch, and the epoch never falls | promises | Audit, by `FENCE`; drill |
| A woken or cut-off primary acknowledges nothing and serves no stale read | promises | Audit's patient clients; drill |
| A dead shard fails only its own slots | promises | Drill's `dead-shard`. Not by the audit |
| A shard never comes back old or empty by itself | promises, durability | Probes: 42 cases with no or one replica, 32 with two. **Finding 1** |
| Promotion within 10 s, and full strength within 60 s | promises | Audit, after each fault; drill |
| Every decision has a majority | promises | Drill; a separate count over its `events.jsonl`. Both rest on the nodes' own reports. **Finding 3** |
| A node with an old, damaged or empty folder catches up first | promises | Audit; drill |
| A pipeline is refused in order | promises, limits | Audit; drill |
| Copies are equal | promises | Audit and drill, by `QUORATE DIGEST` |
| `ONCE` applies once and repeats its first reply | once | Audit, which sends each until it has two answers; drill |
| The cluster returns by itself after `kill -9` or a clean stop of all nodes, also with one spoiled replica a shard | promises | Audit; drill. **Finding 2** |
| With `ack-after disk`, a power loss loses nothing and needs no operator | durability | Drill's imitation of a power cut. **No real one** |
| With `memory`, a power loss is refused with a reason, and `WAITAOF` survives `recover` | durability | Drill's `blackout`; audit with the rings deleted. **No real power cut** |
| SIGTERM, a drain and a resharding leave no `INDOUBT` | operations, cli | Audit |
| A resharding is carried out by the servers, through crashes | cli | Audit; drill |
| Scripts and functions survive failover, restart and slot moves | scripting | Audit, by `EVALSHA` alone; probe for functions |
| Stream groups, field expiry, large keys and `FLUSHALL` survive the same | collections | Probe |
| A backup is one confirmed position of each shard, with expiry times and scripts, and fits any size of cluster | backups | Audit: a backup under load ends each long run; probe |
| A slow or full disk and a clock step give no wrong answer or crash | promises | Drill only |
| `recover` asks first; `forget`, `wait`, the package and the unit | cli, operations | `tests/cluster` only |
| Limits, ACLs, TLS, monitoring, Redis's exact replies, speed | their pages | `tests/cluster`, `tests/compat` and `bench/` only |

## What was run

All on one shared 32-core machine, whose load average ran from 20 to 400. The executable was rebuilt from the newest
commit about every six minutes. The long runs used both settings of `ack-after`, with `compact-after=1mb`.

| Run | Commits | Amount | Result |
| --- | --- | --- | --- |
| `quorate drill random --duration 180 --spares 3`, with new seeds | Ten, from `d5016d8` to `74d373e` | 34 runs, 107 minutes in two streams over 54; 18.8 million answered requests | The first four failed (finding 3), and the other 30 passed |
| `audit.py local` | From `d5016d8` to `74d373e` | 15 runs of about 200 s; 4.7 million requests judged | One failed (finding 2), and 14 passed |
| The drills `dead-shard`, `power-cut`, `blackout`, `partition`, `split-brain`, `havoc` | `54878b8` | Once each | Passed |
| `audit.py observe --recovered`: kill every node, delete the rings, recover | `44e1b42` | Once | Refused with the reason. After `recover`, 8 of 6,635 acknowledged writes were gone, and none of the 193 that `WAITAOF` covered |

After the last fix the check was repeated on `553ebdd`: a random drill of 140 s and an audit of 130 s with each setting
of `ack-after`, the short audit, and the probe of finding 1 with its rings left. All passed.

The random drills had 1 to 7 shards, 1 to 3 replicas, up to 6 faults at once, up to 300,000 keys, and both kinds of I/O.
The audit's longest write outage in a passing run was 2.2 s, cold starts included. No failure came from a stalled machine.

**Not run: separate machines.** None could be had in time. So this check saw no real power loss and no partition between
real machines. Its power cuts were the drill's imitation, which does not undo changes to directories, and its partitions
were between network namespaces. `audit.py observe` is ready for that run, with `--recovered` for the default setting.

## What was found

**1. With `ack-after disk`, a shard came back old and said nothing** (`44e1b42`, by a probe). Kill a shard's three
copies, put older folders back on two, and start those two. The shard served the old value, and overwrote the intact third
copy when it returned. Two logs cut at a block's edge did the same. The default setting refused in each case, so the
stricter setting was the weaker. The random drills could not see it, because an episode spoils one folder at most.

Since `08eca53` a surviving ring disproves a log that is too short. The probe then got a refusal, also after three more
restarts, and the new value once the third copy was back. **The case remains where no ring survives**, after a power loss
or a clean stop: the probe still gets the old value. `docs/durability.md` now states that exception.

**2. A cold start with one old folder needed an operator** (`27c0ad7`, by the audit). Eighteen nodes were killed in a
loop. In those milliseconds one replica saw its two peers die, took over, and was recorded as the only in-sync copy.
It was the one that then got the old folder, so the shard refused its slots although the other two were whole. The refusal
was safe, but the manual promised a return. Since `baefa24` such a claim waits for 320 ms, and the promise now asks for three
copies in sync. The audit's faults were left as they were, and a run with 21 damaged cold starts then passed.

**3. The first four random drills failed on "majorities"** (`d5016d8`). The note that a resharding has begun has the kind
`move` and lists no voters, and the drill took it for a ballot. No decision lacked a majority.

## Changes to fault tests

Each change to an existing file in `tests/cluster` and `tests/drills` was read, up to `74d373e`.

| Change | Verdict |
| --- | --- |
| `8e8a720`: a catch-up test kills its replica, where it had paused it | Not as strict: a paused replica's return with no snapshot went untested. `08eca53` added a test for it |
| `8e8a720`: three tests wait for a state before they check it | As strict about what they name |
| `2511595`: the test against Redis moves to the shared fixtures | As strict |
| The drill skips `move` events with no shard and epoch 0 | As strict, judged by its effect. Of 2,142 events it skips the 16 notes, and all 542 real moves list a majority |

The scenarios' own limits live in `src/tools/drill`, which was not read.
