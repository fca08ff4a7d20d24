# A standby counted its keys without STALEREADS

A model tester found it. `DBSIZE` at a stopped source gave an old count, at a node and at a gateway. Reading showed the same for `CLUSTER COUNTKEYSINSLOT` and `GETKEYSINSLOT` at a replica.

## Cause

The gate let through whatever may run during a restore, and a replica answers these commands with no gate.

## Fix

They now give `STANDBY` unless the connection has sent `STALEREADS`. Programs that watch a standby's size must send that first.

## Tests

See `test_a_standby_counts_keys_only_for_stale_reads`.
