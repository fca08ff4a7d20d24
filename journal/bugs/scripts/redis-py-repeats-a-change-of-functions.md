# redis-py's deliberate repeat of a change of functions succeeded

**Found by** a model tester. It came with [an earlier fix](function-load-stops-half-way.md), and was in no release.

**How it showed.** After a growth, two clients each loaded the same library without `REPLACE`, and each deleted it. All four calls succeeded.

**Cause.** A node guessed that any repeat within 30 s came from a client that another primary had sent back for the map.

**Fix.** The node asks the other primaries. The repeat succeeds only if one of them has refused that very change, and has not run it since. The guess about earlier growths is gone.

**Cost.** Such a repeat opens a link to every primary, and waits for up to `hold-time` if one is silent. The frames for reads have one more field each, which 0.3.0 ignores. A second client's repeat that falls between another's refusal and its retry still passes at that shard.

**Test.** `test_redis_py_may_repeat_a_change_only_while_another_primary_awaits_it` in `tests/clients/test_scanning.py`. It replaces a test that demanded the false success.
