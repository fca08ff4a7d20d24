# An old source never stopped once its heir had moved on

A model tester found it. After a forced promotion, the new source got another standby, or was unpaired. The old source came back and took writes for good.

## Cause

Both commands took the old source's login away, and a report that named another peer was ignored.

## Fix

Rule B14. Until it has seen its peer stop, a forced source counts that peer as a rival. The tools then keep the rival's password under the user `quorate-deposed`, which can only ask, and the pairing keeps the rival's id and generation. A node whose login is refused tries that user.

Stopping at any refused login was rejected, since a standby that is rebuilt at the same address would then stop a healthy source. A promotion that nodes of 0.3.0 took records no rival. Its old source waits after a restart, but does not stop by itself.

## Tests

See `test_an_old_source_stops_whatever_its_heir_has_done`, the story `B14_heir`, and `BREAK_B14_HEIR`.
