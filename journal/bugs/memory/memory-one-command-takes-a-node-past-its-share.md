# One command took a node past its share

**Found by** a model tester. `SORT`, `BITOP`, `DUMP`, `SPOP` and `ZREMRANGEBYRANK` each took a node in a container of 256 MiB to between 309 and 757.

**Cause.** The room for one request bounded only the arguments and effects of plain commands with `kGrows`, and plain reads' replies. These were not bounded:
working memory, the undo log, removals' effects, the data that tiny elements take, the replies of pops, transactions and commands inside scripts, a script's messages, a compressed payload, and a long string that moves as it grows.
`Writer::bulk` also copied a value before it looked at its limit, and the buffer kept that size. That closed a gateway's shared link, and stalled its other clients for 10 s.

**Fix.** Each request has one `Allowance`. Every effect under an undo log checks the log and the allocator's count against it, and commands take their working memory from it. The room also bounds all effects, and every reply that can be large.
Lua gets a third of the room, not all of it: with all, the new test saw 172 MiB in a container of 160.
It also saw 165 MiB for a read in `ONCE`, which stores its reply. That now gets half of a request's room, and a reply's buffer no longer doubles past its limit.
The first fix charged `RDBDUMP` for vectors that double. A model tester found that a list of 24 MB could then not be migrated from a container of 256 MiB. The export now reserves its exact size, which `test_a_long_list_that_fits_can_be_exported` checks.
A hook in `operator new` would need no care in each command. It was rejected because an exception in the middle of a change cannot be undone.

**Tests.** `test_memory_of_commands.py` runs every command that can work on a whole value: alone, in a script, in a transaction and in `ONCE`. It reads the kernel's high-water mark after each.
`LittleRoom.NoValueIsLostWithItsReply` expected `GETDEL` to pass the room. It now expects a refusal that keeps the value.

**Cost.** A pop or a removal of a range that needs over a quarter of the room is refused. `DEL`, `LTRIM` and `XTRIM` are not. Each effect under an undo log makes one more comparison, which was not timed.
