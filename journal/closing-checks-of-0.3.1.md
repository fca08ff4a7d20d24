# The closing checks of 0.3.1

[The changelog](../CHANGELOG.md) lists what was fixed, and [the known issues](../docs/known-issues.md) list what is open. These checks ran on c6a64f63, which lacks the last five fixes.

| Check | Result |
| --- | --- |
| A model tester's record: 22 histories, 1.9 million requests, 16 planted violations caught | No lost or doubled write. [One wrong answer](bug-withdrawn-repeat-is-said-not-to-have-run.md), now fixed. It left out backups, standbys, migration and TLS |
| 7,500 new seeds, 1,500 of each mix | Seed 307100738 leaves a shard down: it waits for an emptied node that has moved, and `FORGET` refuses that node. The plan is in `open_plans.inc` |
| 540 nodes through a gateway, faults of 20 s, three runs | No error or loss. The longest gap was 170 to 251 ms for a killed rack, 248 to 274 ms for a frozen rack, and 370 to 449 ms for a paused primary |
| `tests/audit/promises.py`, which d13b98a3 had left unable to start | Seven of eleven scenarios held. In `dark`, `loggers` and `crashes`, the judge says that a gateway gave up early, and quotes `INDOUBT` under `ONCE`. In `standby` it finds deaf subscribers. `loggers` also stalled, in a run without `restart-without-silent` |

## Tried, and not fixed

Model testers found the first two.

| Bug | Attempt |
| --- | --- |
| A script outlasts a gateway's `SCRIPT FLUSH` amid a resharding, in 18 of 46 tries against 1 of 48 on 0.3.0. Probably a shard that is not yet flushed vouches for the script, since 7fcb0346 | A draft came too late for a full test. It has since been [finished](bug-gateway-undoes-its-own-script-flush.md) |
| A standby stages a slot outside its memory budget | A fix was held back, and [has since been finished](bug-staged-slot-outside-budget.md) |
| A standby aborts a watch of an expired key | A draft was held back, and [has since been finished](bug-standby-aborts-a-watch-of-an-expired-key.md) |
| A job is lost behind a gateway's local proxy | [A second draft](prototypes/gateway-dates-a-half-close.patch) builds, and is untested |

## Leads that had no time

- A `PUBLISH` behind a write that a gateway has withdrawn may still go out (by reading).
- In a cluster of three nodes, one replica is stopped, the other is killed, and the first is started. The shard is then down, though its primary never restarted. Release 0.3.0 does the same.
- Inside `MULTI`, a `PUBLISH` to a `__keyspace@0__` channel once counted one subscriber of two.
- `XINFO STREAM FULL` differs at a standby and after a restore, in `seen-time` or `radix-tree-*`.
