# Refusals and commands have types, and a request passes a list of checks

**Replication and the request's path:** Give refusals and commands types, and judge a request by a list of checks.

**The problem.** A model tester's review of 0.2.1 found about 40 lines that tested an error's text. Some matched English. The gateway told a few keys' trouble from a whole shard's by "TRYAGAIN A restore has not ended",
and `recover` retried after "ask again". Rewording either would have changed behaviour with no compiler error. Command names steered logic in the same way: `ends_with("publish")` stood in three layers.
`Dispatcher::run` had grown from 35 to 75 lines, and three records tracked what lies behind a refusal.

## Refusals

`resp/refusals.h` has one row for each error that a program acts on. `resp/errors.cpp` is the only reader of the words. It picks the row that explains most of a text, and falls back on the row of the first word.

Three ways to send a gateway the row's number were considered. Only the last was built.

| Form | Verdict |
| --- | --- |
| In the text, as `-TRYAGAIN#31 ...` | A script can return any error, so it could forge a code, or have its own error changed when the gateway strips one |
| A RESP3 attribute before the error | Two frames make one reply, which every reader of a link would have to know |
| A blob error that holds the number and then the plain error | No command produces that type. The plain reply is a suffix of the frame, so the link strips the code without copying |

A gateway asks for codes with `GATEWAY HELLO id LEVEL 3`. Nodes of 0.2.1 refuse that argument, so the gateway sends it only after a map has shown level 3 in force. Links that watch the map never send it,
since they are how the gateway finds a recovered cluster, whose level it does not know.

Errors that arise while a command runs carry no code: `OOM`, `NOPERM` and `EXECABORT`. They may be stored as a tagged request's reply, or caught by a script. Their words are Redis's, which clients match too.

## Commands

Logic asks for flags, of which there are now 64 bits. Key events differ by command in too many ways for flags, so they have one table of rules, as the gateway's commands do.

## The checks

`Checks::judge` lists eleven checks. The figures are instructions for each request in `Dispatcher::on_input`, counted by callgrind on a lone node with pipelines of 32. Counts for `SET` vary by about 15 between runs.
`dispatch_speed` leaves the dispatcher out, so it could not show this.

| Version | `GET` | `SET` |
| --- | --- | --- |
| One function | 2,556 | 3,468 to 3,484 |
| A list of member functions, as arguments of a template | 2,650 | 3,592 |
| The three longest checks inlined by force | 2,599 | 3,559 |
| The command's flags copied into the offer, and `Service::admit` and `reads_lone_write` inlined | 2,542 to 2,546 | 3,503 to 3,516 |

The first row lacks the check for migrations, which came in at the same time. Of the 25 more instructions for a `SET` in one pair of runs, 10 were in the dispatcher and the checks.
Another 20 were in `Store::put`, where the compiler had stopped inlining a call, and which this change does not touch.

Later, `stake_of` got an inline path for requests that the gate vouches for. By itself that took a `GET` from 2,556 to 2,522 and a `SET` from 3,568 to 3,541, on a tree that had other changes by then.
For a `SET`, `run` and all that it calls to decide then took 218 instructions, as it had before the list. That leaves out the shard's own gate.

A wrong guess: that the compiler would inline each check, since each has one caller. It left the three longest as calls, and each call paid for saving registers.
