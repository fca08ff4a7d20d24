# The closing checks of 0.3.1

[The changelog](../../CHANGELOG.md) lists what was fixed, and [the known issues](../../docs/known-issues.md) list what is open. These checks ran on bf1a1867, unless a row says otherwise.

| Check | Result |
| --- | --- |
| A model tester's record, 20 histories | No violation, and every planted one was caught. In one history a fault of the harness failed, since it found no primary. The record leaves out backups, standbys, migration and tools |
| `tests/audit/promises.py`, with disk images in memory | All eleven scenarios held, once [its client was mended](../bugs/tests/check-of-promises-misread-two-refusals.md). An earlier run failed one scenario on a documented withdrawal, which its judges do not know |
| The 128 scripts of this release's bugs | 115 are right, 8 show and 5 gave no verdict. See below |
| The 167 scripts of earlier bugs | 165 are right. One shows the new wait for a dead machine after a power cut. The other shows [a regression](../bugs/overload/large-replies-delay-a-small-write.md) |
| New seeds | None failed of 400 for the gateway and 500 for messages. None failed of 6,000 for the cluster, on a build with [a change that was later undone](../bugs/restarts/planned-stop-loses-its-receipt.md). Of 7,500 on c6a64f63, seed 307100738 leaves a shard down, and is in `open_plans.inc` |
| The models, with the deep searches | All 352 cases behave as expected |
| 540 nodes, faults of 20 s, three runs each way | No lost write or wrong answer, and no error through a gateway. Direct clients had 52 to 57 writes in doubt in each run, and 47 to 56 with 0.3.0. [The gaps](cost-of-the-fixes-of-0.3.1.md) that were recorded are under 0.51 s |
| An upgrade from 0.3.0 under load, with a rack killed halfway, three rounds | None of 108,771 acknowledged writes was lost. One of 36 rounds on b0256b19 had 4,079 refusals on a busy machine, which was not traced |
| The README in a fresh checkout of 2b0275ba, three times | `make`, `make run`, a write and a read through the gateway, `status` and the drill worked. `redis-cli`, `make install` and `make package` were not tried |

## The scripts that are not right

| Script | Why |
| --- | --- |
| The second take-over, the logger's writes, the order of channels, overload, and two of scans | These six are known issues |
| `tls-storm-never-ends` | [Its clients are too slow themselves](../bugs/security/tls-storm-never-ends.md) |
| `chart-memory-cannot-be-raised` | The chart now refuses, and names [a step](../bugs/kubernetes/chart-memory-cannot-be-raised.md) that the script does not take |
| Two others of the chart | The chart's guard stops their upgrades |
| `field-subscribers-go-deaf-after-a-promotion` | A standby now refuses its subscription |
| `upgrade-running-migration-never-gets-ready-again` | It waits for protocol level 3, and the level is now 4 |
| `reshard-back-to-a-retiring-shard-hangs` | It missed its moment, and was right when it ran again |

## Tried, and not fixed

| Bug | Attempt |
| --- | --- |
| A job is lost behind a gateway's local proxy | A model tester [broke the second draft](../bugs/gateway/gateway-faults-that-stay.md) |
| A planned stop and one death take a shard of three nodes down | The fix [let old snapshots serve](../bugs/restarts/planned-stop-loses-its-receipt.md), and was undone |

## Had no time

- These open wrong answers had no attempt, or only one by reading: a script's or a slow hub's count of subscribers, a flush of scripts through another gateway, [a repeat at a lagging standby](../bugs/standby/lagging-standby-refuses-a-repeat.md), the burst that fills a node's memory, and [a gathered reply](../bugs/gateway/gathered-reply-passes-a-gateways-memory.md). Most outages had none either.
- While its shard is down, a repeated transaction with `WATCH` and `ONCE` gets a null, and not `INDOUBT`. Two model testers saw that, and neither compared it with a node.
- A repeat may get `WRONGPASS` after a rotation, and a malformed or denied transaction that holds one gets `EXECABORT` at a gateway.
- After a refused repeat, other clients of a gateway can get a `TRYAGAIN` that quotes it. Writes to a read-only shard once waited 5 s beside such repeats.
- While all disks hang, status points to `quorate recover`, though the cluster resumes by itself.
- `migrate` keeps running when its target becomes a standby, and `restore --plan` does not say that a standby's backup may lag.
- Inside `MULTI`, a `PUBLISH` to a `__keyspace@0__` channel once counted one subscriber of two.
- `XINFO STREAM FULL` differs at a standby and after a restore, in `seen-time` or `radix-tree-*`.
- [Five rows of the known issues](tests-for-the-last-open-bugs.md) could not be reproduced, and have no test.
