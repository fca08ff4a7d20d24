# Reads of a hash with due fields stopped a standby

A model tester found it. Clients read one field of a hash at a standby, and its 500,000 other fields came due. The standby stopped following, and could not be promoted.

## Cause

Each read deleted every due field, and was then rolled back.

## Fix

Such a read now leaves the fields in place and skips them. `HRANDFIELD`, `DUMP`, and `RANDOMKEY` among very many due keys still pay the old price each time.

The fix is partial. A model tester then showed that two more reads still stop a standby. One is a read inside `MULTI`, since each queued command calls `Keyspace::begin`, which ends the hiding. The other is a read of a hash all of whose fields are due. There was no time to fix them.

## Tests

See `test_stale_reads_skip_due_fields_without_deleting_them`.
