# A promotion changed the code of a slot's function

A model tester found it. Two source shards had different code under one name. After a planned promotion of a standby of one shard, both slots ran the later code.

## Cause

A shard has one library, and the later load wins.

## Fix

Primaries report a digest of each function, and a planned promotion refuses if any slot would run other code. Comparing both sides needs no stored state, and also covers slots that have moved. A forced promotion cannot compare, and still runs the later code. A library for each slot would mend that, but would change the file format and every command that touches functions.

## Tests

See `test_a_planned_promotion_changes_no_slots_function`.
