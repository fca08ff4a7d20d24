# A promotion lost a loaded script

A model tester found it. One source shard had a script by `SCRIPT LOAD`, and another evicted or flushed it. After a promotion, `EVALSHA` gave `NOSCRIPT`.

## Cause

The standby passed on any shard's deletion of a script.

## Fix

The standby notes which slots use a loaded script, as it does for a function.

## Tests

See `test_a_loaded_script_stays_while_any_shard_of_the_source_has_it`.
