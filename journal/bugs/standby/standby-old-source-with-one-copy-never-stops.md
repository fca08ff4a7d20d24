# An old source that could not write never stopped

A model tester found it. A shard with one copy left gave old reads for good after a forced promotion, with the new source in reach.

## Cause

Stopping was a write of the pairing, and a shard that refused writes dropped the other side's answer.

## Fix

Rule B11. `RoleCheck` keeps what was heard in memory, the gate obeys it at once, and it is stored when the shard takes writes again.

## Tests

See `test_an_old_source_that_cannot_write_stops`, the story `B11_unwritten`, and `BREAK_B11_UNWRITTEN`.
