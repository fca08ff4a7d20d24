# A subscriber and a cache were deaf behind a frozen or cut relay

**Found by** a model tester.

**How it showed.** A subscriber's link stayed with a relay after its detour had ended, and that relay froze. In a second find, a relay lost its own path to the primary. Subscribers heard nothing, and a cache stayed stale, for as long as the tests ran.

**Cause.** The first hop's kernel acknowledged the gateway's packets, and the gateway asked for no more.

**Fix.** The primary itself must answer, as in [the frozen shard's fix](subscriber-is-deaf-while-its-shard-is-frozen.md).

**Test.** `test_a_cache_needs_an_answer_from_its_node_and_not_just_from_the_next_kernel` in `tests/cluster/test_deaf_subscribers.py`. It freezes the node, which looks the same to the gateway. The testers' scripts, with real relays, were run too.
