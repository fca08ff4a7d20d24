# A standby's resharding forgot who had a loaded script

A model tester found it. After a standby shrank, one source shard's flush took a script from the other's slots.

## Cause

A move did not add its slots to the users of what the target already had.

## Fix

It now does.

## Tests

See `test_a_loaded_script_stays_while_any_shard_of_the_source_has_it`.
