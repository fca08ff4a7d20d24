# Every promise, checked for 0.3.0

A model tester, which wrote none of the product, listed what the customer's requirements and the manual promise. It recorded what clients sent and got while nodes failed, and held the record against each promise.

## The problem, and the choice

`tests/audit` already had a recorder, a judge, and machines that can be cut off or lose power. But it knew nothing of loggers, seals, shedding, I/O threads, zones, confirmed messages, following backups, standbys or clients' caches.
It also drew its faults at random, so a run that passed did not say what it had covered.

The cluster tests of those features were written with them, and each has a load of its own. Running those again would have been no second opinion. So the audit got new episodes and judges, and one command plays ten fixed scenarios:

```sh
sudo tests/audit/promises.py                  # all ten
sudo tests/audit/promises.py standby loggers  # only these
```

It prints a line for each promise and scenario. Each line has a count, and a count of zero fails the run as `UNTESTED`. That showed at once when the tester gave it a build without `CLIENT TRACKING`.

About 100 clients work on six slots, directly, at replicas and through two gateways. They are Python threads, and send under 1,000 requests a second in all, so this is a check of answers and not of a peak load.
Most scenarios have 12 or 18 nodes. The scenario of zones has 81, so that its rounds go through a coordinator. The timers are the defaults, but for `restart-wait 4s` in the scenarios of loggers and seals.

## The promises, and what was seen

The counts are from one run of b4ed5661, in which every promise held. It took 7 min 14 s on three cores of a busy machine, with `--jobs 2`.

| In every scenario | How it is checked | Seen |
| --- | --- | --- |
| 1: no acknowledged write is lost | Each write leaves a unique token, which must be there at the end | 170,880 writes |
| 2: each key is linearizable, and a transaction or script is one step | The final order of the tokens must explain each reply and its times. Transactions are replayed on Redis | 373,653 answers |
| 3: one node acknowledges a slot's writes in an epoch | Transactions carry `FENCE` | 27,108 tokens |
| 5: writes resume within 10 s | Every tested slot must take a write, directly and through a gateway. The cluster must then heal, and end with equal digests | 88 episodes |
| No FAIL or take-over lacks a majority | Each decision in the nodes' events lists its voters | 1,542 decisions |
| A refused request did not happen | Its token must be absent | 17,986 refusals |
| A pipeline keeps its order | The tokens' places | 150,886 requests |
| `ONCE` runs once, and repeats its reply | Requests are sent until they are answered twice, and again at the end | 11,779 requests |
| A gateway runs a write once, and hides a failover | No error is allowed in a fault that the shard survives | 144,776 answers |
| A read at a replica is fresh | Such reads join the same history | 54,359 reads |
| Blocked consumers get each job once and in turn | Pushes and pops of a queue | 19,228 jobs |
| A scan misses nothing | Slow scans run through the faults | 7,260 scans |
| A confirmed message comes once and in order, or its subscriber is closed | Numbered messages, bare and in scripts and transactions, with subscribers at 12 nodes and both gateways | 205,899 heard |
| No message tells of a write that is not safe | Hearing of a write counts as its acknowledgement | 97,189 heard |
| A client's cache is told of each change | A tracked key is changed up to 1 s later, and the reader must hear or be closed | 3,461 changes |

| Scenario | Its own promise | Faults, and the check | Seen |
| --- | --- | --- | --- |
| `crashes` | 4: a dead shard fails only its own slots. Planned work leaves no write in doubt. Eviction and revocation hold | Kills, a pause of 20 s, old, empty and damaged folders, SIGTERM, resharding, and `recover` after two racks are lost. Other slots must take writes within 3 s beside a dead shard | 16 episodes |
| `networks` | The common ones | Full, one-way and partial cuts, lost packets, stranded gateways, stuck and full disks, and clock steps | 14 episodes |
| `memory` | With `ack-after memory`, only a power cut loses writes, and none that `WAITAOF` covered | Crashes, and then a cut of all power | 8 episodes |
| `loggers` | A logger's writes outlast a third failure | No joiner can save its full copy, so it stays a logger. Then the logger dies, or the primary is killed, loses power, loses its disk or is cut off, or all power fails | 456 logged writes |
| `seals` | A power cut needs no dark machine back, and an older folder is not served | A rack stays dark. Two copies return from copied files or from images of their disks, while the third stays dark past `restart-wait` | 6 machines, 4 folders |
| `shedding` | Only a flood is shed, and what is shed has not run | Eight connections send twice the shard's capacity and retry, directly and through a gateway, amid a kill, a cut and a resharding | 11,666 shed |
| `threads` | I/O threads change no answer | Nodes and gateways have two each, whose processor time is read from the kernel | 2.5 s in them |
| `zones` | Writes go on without a zone | A zone is killed, paused, cut off and drained. With `primary-zone`, all 26 primaries die at once | 53 primaries |
| `restores` | A moment has each write that was acknowledged before it, and none that was sent later. `--match` touches no other key | A backup follows failovers, moves and a power cut, and is itself killed. Up to half of the moments are the edges of outages, and no slack is allowed | 6 moments, 7 keys |
| `standby` | A swap loses nothing, a forced promotion keeps confirmed writes, and a standby shows only states that its source had | Faults on both sides, swaps amid faults, and rival promotions that are killed, with both clusters' answers in one history. Then the regions part, the standby is promoted, and the old source is set aside and turned round | 1,882 confirmed writes, 10,204 stale reads |

The command does not check the customer's size or peak, TLS, upgrades, migrations, memory limits or the speed with which a slow machine is dropped. `audit.py` has episodes for TLS, upgrades and slow machines, and `make test` has the audit's test of migrations.

## The check can fail

Each scenario spoils copies of its own record, and the judges must report each fault as its own kind. The run above noticed 195 of 195.
The command was also run once on each of three servers with a rule switched off, as in `BROKEN_RULES=S6_redirect QUORATE=build/quorate_broken`.

| Broken rules | Scenario | Findings |
| --- | --- | --- |
| `S1_async S14_ack_before_log` | `restores` | 341 of promise 1, 674 of promise 2, 43 of promise 3, and 452 of moments |
| `N2_write_not_synced N2_thread_not_synced` | `threads` | 79 of promise 1, and 195 of promise 2 |
| `S6_redirect` | `networks` | One refused write that had run |

## What was found in the product

| Finding | Found by | Now |
| --- | --- | --- |
| `restore --replace` at a source wiped its pairing, while status said that nothing was wrong | A script | Mended before the standby was merged |
| A standby's first copy lost a function that only one source shard had | Reading, and then a script | Mended likewise |
| `promote --source-gone` stops both sides, if the regions have just lost each other and the tool reaches both | The scenario `standby` | A known issue, with a script |
| A repeat under `ONCE` at a standby gets `INDOUBT`, and a gateway takes 30 s to say so | The scenario `standby` | A known issue, with a script |
| A read of an idle key got no answer for 2 s while all its shard's disks were frozen | The scenario `networks`, once, at a load average of over 100 | A known issue. It did not recur in over 50 such episodes, nor did 2,400 short freezes show a blocked data thread. Its logs were not kept |

Throw-away scripts found no loss or wrong answer in these:

- Clients' caches in five modes, at nodes, gateways and a standby, through failovers, moves, restores and take-overs. About 20,000 cached replies were compared with fresh ones.
- A recovery of a source, and one under an absent following backup, each in 14 combinations with a resharding.
- Deadlines that the source put off while its standby was out of touch, and following backups across swaps of roles.
- Pipelines behind an `OOM` at a gateway, with threads, failovers and take-overs, and folders that were copied just before or after `create`.
- `MONITOR` beside random commands and changes of rights, and the history under 5,600 flushes and with a damaged file. Neither showed a password.
  The slow log does show one if a client wraps `CONFIG SET` in `ONCE`, which is refused, and `slowlog-log-slower-than` is 0. That is a known issue, with a script.

## What was wrong in the check

Each of these failed a run, and was traced before the check was changed. The first is a change to the judge that CI uses.

- **A gateway's `INDOUBT` came before `--doubt-time`.** The serving rules allow that after 2 s, if the shard is down and other shards' replies wait behind the write. The judge now allows just that case, and the gateway's page now states it too.
- **A later round missed a script,** since no slot of the first round had been on that shard. The scripts are now loaded on every shard, and still only once.
- **The forced promotion ran where it could reach both regions.** That found the third bug above, and its script keeps the case. The scenario now runs the tool on a machine of the standby, as after a real loss of a region.
- **A client stayed at the standby** through the forced promotion, because of the fourth bug, and then wrote to the new source beside the old one. The promises exempt that. A client now leaves such a node after any error.
