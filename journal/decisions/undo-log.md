# A request that the server stops is undone

**Keys, memory and commands:** Undo a request that the server stops.

## The problem

A script ran `GET b; DECRBY a 1; SET b ...` in a loop, and its node was stopped for 1.2 s. `script-time` counted wall time, so the script was
ended between the debit and the credit, and all three copies kept the half. No promise may depend on a clock, and this one did. The same stop
follows from the interpreter's memory limit, which also counts garbage, so a better clock alone would not have been enough.

Reading for siblings found three more ways for the server to leave half a request:

- A transaction or script that passed 1 GiB of effects got errors from then on, and kept the rest.
- One command could make more than the 4 GiB that an entry's size can say. `XREADGROUP` repeats the consumer's name in each effect, so a
  name of 1 MB and 4,200 entries did it: the old build took 17 s and wrote 4.4 GB as one entry. It is now undone in 2 s.
- `FLUSHALL` in a keyed transaction passed only its key's gate, and so could empty slots that were stopped for a move.

## Options

| Option | Verdict |
| --- | --- |
| Never stop a script that has written, as Redis does | One endless loop takes a shard down, and its client's retry takes the next primary too |
| Drop the effects, step down and rebuild from a replica | Sound, but a failover for every bad script, and impossible with one copy |
| Copy each value before its first change | The cost follows the value: one `ZADD` on a million members would copy them all |
| **Log how to reverse each change** | Chosen. The cost follows the changes |

Only the last was built. It has two levels. The store keeps an image of each item before its first change (64 KB at most), and holds on to the
objects and tables that leave it, so `DEL` of a huge key or `FLUSHALL` costs a pointer. Inside an object, each mutator adds a closure that reverses
it. Objects made since the log opened need no closures, which keeps `ZUNIONSTORE` cheap and lets a loop of `COPY ... REPLACE` free as it goes.

The scope is the whole request. Save points would let a transaction survive one stopped script, but half a transaction is the very thing to avoid.
An error that a script raises itself still keeps its writes, because scripts written for Redis count on that.

Two traps:

- An open snapshot stops walking a value that leaves, since the stream will say what became of it. After a rollback the stream says nothing.
  So each restored key is announced to it again. `undo_test.cpp` interleaves snapshot steps with random requests that are rolled back.
- The limit on effects is an exception from the one place where effects are added. `XADD` kept a scratch string that it cleared at its end,
  and after a throw the next `XADD` wrote a broken entry. An unrelated test failed on it; a stale build was suspected first, wrongly.

## The clock

Counting Lua instructions was considered. It misses the time inside commands (`SINTERCARD`, `KEYS`, `LCS`) and in single instructions on long
strings, and it would have changed the meaning of `script-time`. The thread's processor time covers all of those, and stands still in a stall. It need
not be repeatable, now that being stopped changes nothing. Reading it is a system call, so the monotonic clock decides when to look, and a script
under 1 ms never does.

## Cost

`tests/speed/dispatch_speed`, on a busy machine (load 10 on 32 cores), median of three alternating runs. The later build has other small additions too.

| Nanoseconds for | 56c292e | With the log |
| --- | --- | --- |
| `GET`, `SET`, which use no log | 90, 137 | 97, 143 |
| `MULTI`, `INCR`, `GET`, `EXEC` | 335 | 420 |
| `EVALSHA` of a rate limiter | 1,158 | 1,262 |

In a profile of the transaction, the log's own functions and its table's allocation are about 8%. A whole transaction over a socket takes about 3,000.
