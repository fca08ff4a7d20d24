# A gateway trusted a former primary about a script

**Found by** a model tester.

**How it showed.** A script ran by its hash at two shards. One shard failed over, and then saw thousands of other scripts. `EVALSHA` through a gateway got `NOSCRIPT` there, although the other shard still had the script.

**Cause.** A primary that tells a gateway that it has a script [spares that script from eviction](script-in-use-is-evicted.md). The next primary knows nothing of that, but the gateway went on sending only the hash.

**Fix.** A shard's word holds only in the epoch in which the gateway asked. After that the gateway asks again, and brings the body if the shard has lost it.

**Cost.** After each change of a shard's epoch, the first `EVALSHA` there of a script that came by `EVAL` waits for the client's earlier commands and for one question. While some of the shard's slots are stopped for a move, each such call does.

**What stays open.** A shard can still evict a script within one epoch, after 1,024 others were called by their hashes. A script that only a full shard has run is still lost with that primary.

**Test.** `test_a_script_that_a_new_primary_has_evicted_is_brought_back` fails without the fix.
