# A standby that was paired again became the source at a recovery

A model tester found it in the new code. A standby was forced, unpaired, emptied and paired again. After a recovery it took a write, and its source stopped.

## Cause

It kept the higher generation of its time alone, which the recovery took for the pair's latest.

## Fix

The source now takes a generation above every promise of a cluster that joins.

## Tests

See `test_a_recovery_ignores_a_standbys_earlier_life`.
