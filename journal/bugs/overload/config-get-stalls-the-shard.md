# CONFIG GET with a million patterns stalled its shard

**Found by** a model tester, who saw a stall of over 12 s. It took 11 s when it was tried again.

**Cause.** Each pattern is tried on every setting, with no bound.

**Fix.** Over 64 KiB of patterns get an error at once.

**Test.** The test of live settings in `test_node_process.py`.
