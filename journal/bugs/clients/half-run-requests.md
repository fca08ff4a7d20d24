# Requests that ran in part, or far past the limit of memory

**Found by** model testers. The tests are in `tests/unit/commands/refusal_test.cpp`, and each failed before its fix.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `commands-full-shard-runs-half-a-transaction` | On a full shard, `MULTI`, `FCALL credit`, `DEL hold`, `EXEC` deleted the hold and refused the credit | A script is refused only as it runs, and the transaction went on | Every refusal for memory goes through `Parts::refuse_for_memory`, which gives up a transaction that has begun |
| `suspects-one-request-kills-every-copy` | Forty `SETBIT`s in one transaction took a node from 64 MB to over 512 | Memory was checked only before the first write | A request that is past `maxmemory`, and has added 32 MiB more than twice its own size, is undone at its next write that could grow |
| `overwrites-pass-maxmemory` | After that fix, thirty `BITOP`s on one key of 12 MB still took the node past 512 MB | Overwrites add no data, and their effects were bounded only by 1 GiB | A request whose effects pass twice the shard's data by that leeway is undone at its next write |
| `storage-wait-covers-aborted-exec` | With replies off, `WAIT` confirmed an `EXEC` that was refused for memory | The outcome was read from the text of the reply | The same function records it, and `Outcome` also says whether the request was undone |
| `guards-bzpop-loses-a-large-member` | `BZPOPMIN` removed a member that was too large to send. So did `GETEX` and `HGETEX` with a past deadline, and `LMOVE` moved one | They neither ran under the undo log nor looked at their reply first | They do |
| `commands-once-repeat-in-multi-is-refused` | A repeat of `ONCE` in `MULTI` got `OOM` on a full shard, though the charge had been made | `EXEC` went by the flags of the queued commands | `EXEC` asks what each queued `ONCE` would do now, and a repeat counts as a read |
| J27 | `CONFIG SET` outlived a transaction that got `EXECABORT` | Only data can be undone | A transaction that may be given up is refused beforehand if such a command precedes one on data. Closed connections and revoked users cannot be brought back, so undoing was no option |

**Costs.** In a transaction, a script can no longer catch `OOM` with `pcall` and go on, and changes to settings and users must come last. A small request that makes over 32 MiB of data on a shard that is full is refused, even where keys could be evicted later.
The leeway is there because such a shard is always near its limit, and would otherwise refuse ordinary transactions. One command can still pass the limit by its own size.
