# quorate up failed on a standby

A model tester found it. Starting a local standby again waited out the timeout, and then failed with `STANDBY`.

## Cause

The check for readiness is a write.

## Fix

A standby's refusal now counts as ready.

## Tests

See `test_up_starts_a_standby_again`.
