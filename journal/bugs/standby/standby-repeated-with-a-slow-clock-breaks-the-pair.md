# A tool with a slow clock broke a pair

A model tester found it. `quorate standby` was repeated from a machine whose clock was ten minutes slow. After the next failover, neither side could log in at the other.

## Cause

The contact's version was the tool's clock, so the nodes kept the old contact, whose password had been removed.

## Fix

A node gives a new contact a version above the one that it has.

## Tests

See `test_a_contact_from_a_clock_that_is_behind_still_counts`.
