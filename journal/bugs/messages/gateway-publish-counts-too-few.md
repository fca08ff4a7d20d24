# A gateway's `PUBLISH` gave too low a count while a hub was slow

This was a known issue, which a test had met on a slow machine. A model tester found that the test had been given a tagged channel to avoid it.

**Cause.** The gateway gave up on the hub's count after 200 ms, although the message's own reply waits for that hub for longer.

**Fix.** It waits for the count for 1 s. A first version waited for 6 s, on the wrong guess that the reply always waits for the hub anyway. `test_publish_does_not_wait_long_for_a_silent_hubs_count` then failed. The count can still be low if the hub is silent for longer, or changes its primary.

**What stays open.** The gateway cannot know the count of a primary that it cannot reach. It could only hold the reply of a confirmed message for as long as that lasts, which that test forbids, or give an error, after which the client would publish the message twice.

**Tests.** `test_a_publish_counts_the_subscribers_of_a_slow_hub` fails on 0.3.0, and the test of a take-over has its plain channel again.

**An attempt.** In [a prototype](../../prototypes/common-lane.patch), the gateway asks until a hub knows the count, and gives an error after 15 s. The count was then right, and the test above still passed, since the hub moves away from a silent primary. [That move](publish-fails-while-one-shard-is-down.md) is not sound yet.

**Why the gateway alone cannot fix it.** In `test_publish_does_not_wait_long_for_a_silent_hubs_count`, the silent primary has no subscriber, and three `PUBLISH` commands must succeed. In `tests/known/bugs/gateway_publish_counts_too_few_at_a_slow_hub.py` it has one, and `PUBLISH` must count it, wait or fail. Only the silent primary knows which case holds, so no rule at the gateway passes both.
A fix must either fail a `PUBLISH` whose message will be delivered, or have `SUBSCRIBE` wait until other shards know of it. A new hub also counts too few until the other nodes have named their subscribers again. The gateway could ask every primary meanwhile, at one request for each shard and message. That has not been tried.

**Later.** A gateway now counts by [one log and its roster](../../decisions/one-log-for-messages.md). `tests/cluster/test_gateway_counts.py` has replaced the scripts.
