# A write in doubt overwrote its client's later write

Bug: large-write-overtaken. A model tester found it.

**How it showed.** A large `SET` got `INDOUBT` during a cut. After the repair the same connection set the key again, and 20 s later the old value was back.

**Cause.** The kernel went on sending the first request. Only its own session's next write would have fenced it, and a request on a private link has a session of its own.

**Fix.** The gateway keeps the tag of each write that it leaves in doubt, and names it with that client's next write to the slot. The node cancels it in that write's entry.

A model tester found that a `FLUSHALL` in doubt still wiped a later write, and the reverse, since fences were kept only by slot. A request with no key now counts for all of its shard's slots.

**Cost.** 42 bytes for each such write, until then.

**Test.** The gateway's simulator checks this order, and catches the rule when it is broken (`N7_fence`). `tests/cluster/test_gateway_late_writes.py` covers the flush.
