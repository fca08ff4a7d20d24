# A user with no right but XREAD missed entries at a gateway

**Found by** a model tester (`guards-xread-only-user-misses-entries`). A reader in `XREAD BLOCK 0 STREAMS trips $` silently skipped an entry that was added during a failover.

**Cause.** The gateway fixed the meaning of `$` by an `XREVRANGE` under the client's login. On any error it kept `$`, and each re-send then meant "from now".

**Fix.** It asks by `XREAD` itself, with `LAST-ID` in place of each id, which a node accepts only from a gateway. Any error from that is the client's answer. So nodes must be upgraded
before gateways, as the manual already says. The id `+` would have needed no new form, but it gives nothing for a stream whose last entry was deleted.

**Test.** `tests/cluster/test_gateway_streams.py`, which failed before the fix.
