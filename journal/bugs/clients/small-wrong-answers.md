# Small wrong answers

**Found by** model testers. The tests are in `tests/unit/commands/answers_test.cpp`, and each failed before its fix.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `commands-small-wrong-answers` | `BLPOP` ended with `WRONGTYPE` at its timeout if the key had become a string | The timeout ran the command again | A wait that has run out answers nil without running |
| The same | A script that declared no key was refused its one key after another script had been stored, or after `FLUSHALL` | Settling its slot would have dropped what was recorded | `Keyspace::settle_slot` keeps that |
| The same | `cmsgpack.unpack` refused 6 MB, and 40 levels of nesting | msgpack-c builds a tree in its own memory, which had to be estimated, and has a fixed depth | It reads only the leaves, and tables are built in the interpreter |
| The same | `table.foreach`, `table.foreachi` and `string.gfind` were missing | They had been removed as hard to interrupt | They are back, with the guards of their siblings |
| J24 | `KEYS`, `SCAN` and `PSUBSCRIBE` missed a match of a long pattern | The matcher gave up after 256 steps a byte | It is exact. The last part of a pattern is tried only at the end, and plain parts are found by `memmem`. A pattern that could still take quadratic time is refused |
| Fault 16, the node's part | `ZADD z 1 incr 2 b` announced `zincr`, `SETEX k 100 keepttl` no `expire`, and `RENAME`'s events came reversed | Any argument could pass for an option, and events followed the order of effects | Options end at the first other word, and commands that move a value order their events as Valkey does. Its test is `tests/compat/test_notifications.py`, which now compares the order too |
| J25 | A repeat of `ONCE ... ZPOPMIN z 2` in RESP2 kept RESP3's nesting | Replies were translated token by token | `replay` knows the replies that are lists of pairs, and lays them out for the client that asks. Tokens keep their format, so a lone number or a set that was stored in RESP2 stays a string or an array |
