# Small wrong answers

**Found by** model testers. The tests are in `tests/unit/commands/answers_test.cpp`, and each failed before its fix.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `commands-small-wrong-answers` | `BLPOP` ended with `WRONGTYPE` at its timeout if the key had become a string | The timeout ran the command again | A wait that has run out answers nil without running |
| The same | A script that declared no key was refused its one key after another script had been stored, or after `FLUSHALL` | Settling its slot would have dropped what was recorded | `Keyspace::settle_slot` keeps that |
| J25 | A repeat of `ONCE ... ZPOPMIN z 2` in RESP2 kept RESP3's nesting | Replies were translated token by token | `replay` knows the replies that are lists of pairs, and lays them out for the client that asks. Tokens keep their format, so a lone number or a set that was stored in RESP2 stays a string or an array |
