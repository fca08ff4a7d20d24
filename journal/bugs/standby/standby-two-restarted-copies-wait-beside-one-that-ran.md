# Restarted copies waited beside one that had run on

A model tester found it in the new code. With a dead standby, a restart of two of three copies stopped writes for 22 s.

## Cause

An assurance passed only from a primary to its followers.

## Fix

A follower's greeting now carries it too. A copy that has been stalled for 3 s drops its assurance, since it has not been looking out. The model has no followers, and does not cover this.

## Tests

See `test_a_copy_that_ran_on_vouches_for_those_that_restarted`.
