# An interrupted pairing left a source that never stopped

A model tester found it. `quorate standby` was interrupted between its last two steps. The standby followed, but the source did not stop after a forced promotion.

## Cause

The standby joined before the source was told of it, so the source never asked for its roles.

## Fix

The source's step now comes first. A cluster that once went its own way by force must still join first, or the source would stop on seeing that promotion. The first attempt missed that, and a new test caught it.

## Tests

See `test_a_source_looks_out_before_its_standby_follows`. The tester's script can no longer judge, since no standby follows after the first step.
