# Patterns escaped client-memory

**Found by** a model tester. One client's 110,000 patterns took a primary from 223 to 563 MiB in a container of 512.

**Cause.** A pattern counted as about 150 bytes, but the listener and the hub of each of the eight lanes keep it too, which makes about 3 KB. The connection's limit was also checked only before a request, whatever that request added.

**Fix.** `Channels::bytes_for` counts each lane. A request is refused whole if it would take its connection past `client-memory`, which replaces the fixed 64 MiB.

**Test.** `test_patterns_stop_within_the_container`.

**Cost.** Subscribers with very many names reach `client-memory` sooner.
