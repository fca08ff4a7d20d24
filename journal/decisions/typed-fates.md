# A request with ONCE is in doubt until a primary has looked

**Subject:** Each request has a typed fate, which one exit in the node and one in the gateway turn into words.

## The problem

A client that is told "this did not run" may charge its rider again under a new token. So no refusal may say that to a repeat under `ONCE`. Up to 0.3.1, each path decided whether its refusal might meet a repeat, and the default was no.
That was mended path by path three times, and model testers still found six more paths.

| Path | What a repeat got |
| --- | --- |
| A standby that lagged | `STANDBY` |
| A gateway whose `WATCH` had failed, in 3 of 3 runs | A null |
| A watched key that had changed | A null |
| A gateway whose login had lapsed, in 4 of 4 runs | `WRONGPASS` |
| A malformed command in the same transaction, at a gateway | `EXECABORT` |
| A key of another slot in the same transaction | `CROSSSLOT` |

The node mended errors by reading them back (`Repeats::mend_reply`), after a gateway's reply had already been stored. The gateway had three places that added the doubt, each with its own condition.

## The decision

`resp::Fate` is unknown by default, and `resp::as_told` is the only rule. [The exact rules](../../docs/dev/serving-rules.md#the-fate-of-a-request) list the two exits. `models/once.pml` has 3,476 states, and five broken variants fail.
The gateway's simulator runs both exits, and catches each of three broken switches within 16 seeds.

The design had said "unless a serving primary has found the token absent". Two more holes lay in that sentence, and each is a draft in the model.

- **A primary that has been replaced does not know it.** Its refusals used to leave at once. A plain refusal is really a read of the token, so it now waits for a round. With both replicas paused, 0.3.1 answered `EXECABORT`, and the node now answers `INDOUBT`.
- **A held refusal was abandoned as a read is,** with `TRYAGAIN`. It is now abandoned with `INDOUBT`.

## Options that were not taken

None of these was built.

| Option | Why not |
| --- | --- |
| `INDOUBT` for every refusal of a `ONCE` | It needs no lookup. But a client could then never give a write up at a full shard, and a malformed request would be retried until its deadline |
| The exit in the `Dispatcher` | The executor stores a gateway's reply before the `Dispatcher` sees it, and no simulator runs the `Dispatcher` |
| A new code that carries the fate to gateways | A link of level 4 would need a second path. The words of 0.3.1 already carry the cause, so the gateway decodes them at one place |
| A gateway asks the shard about the tokens of a transaction that it has refused | A first attempt would get its plain error, at the cost of a new question and its failures. The `INDOUBT` already ends with that error |
| `INDOUBT` for the `EXEC` behind a redirected `ONCE` | Cluster clients follow the `MOVED` of a queued command, and expect `EXECABORT` behind it |

## Refusals that come before the request

A model tester then found three plain refusals that reached neither exit, and reading found a fourth.

| Path | Fix |
| --- | --- |
| A full node wrote `ERR max number of clients reached` unasked, and 340 of 400 connections read it as the reply to their `ONCE` | No error is sent unasked. The connection closes |
| The parser refused a long request before a login. Any limit of size can differ between two attempts | The parser looks at the first word, and adds the doubt unless that word has arrived and is not `ONCE` |
| `MULTI` was refused, so its `EXEC` belonged to no transaction | Such an `EXEC` is in doubt behind a `ONCE` |
| A primary of 0.3.1 stored a plain refusal for a gateway, and an upgraded node repeated it | `Attempt::replay` adds the doubt |

The unasked error had two other options. To list it beside `MOVED` would have added a condition to the promise, for the storm of reconnections in which most repeats are sent. To send it inside `INDOUBT` would have been true, but redis-py knows that error by its exact words and treats it as a lost connection. It would have passed `INDOUBT` to the application as a command's error.
A close is what that client made of the error anyway, and what a client with TLS already got. A request that the server reads still gets the error. The cost is that a plain write on a connection that is closed unread is now in doubt, and only the count of rejected connections says why.

## What it costs

A first call now gets `INDOUBT` at a standby, during a restore or migration, before a login, and for a transaction that a gateway refuses by itself. A plain refusal of a `ONCE` takes one round.

I had guessed that no client depended on a bare `STANDBY` for a `ONCE`. The drill `region-loss` did, and failed until its client read the cause inside the `INDOUBT`. An application that changes sides on `STANDBY` needs the same step.

## What lies behind a refusal

The gateway had four records of the input that lies behind a refusal: `Refusals`, `Unadmitted`, `unaware_until`, and the slots that shedding added to `refused_slots`. One `serving::PipelineOrder` now holds them, as at a node.
The record keeps a reason and no text. So a request behind a refusal whose text has details gets "An earlier request of this connection was refused".

Two differences stay on purpose. A gateway lets a read of another key pass any refusal, and lets every read pass `NOREPLICAS` and `STANDBY`, since many threads often share one connection to it. The stretch that is being shed stays in `InputClaim`, at nodes too.
