# `PUBLISH` fails while its hub's shard takes no writes (open)

**Found by** a model tester.

**How it showed.** With one of three shards down, a healthy node refused to publish on that shard's lanes. One paused replica of a hub's shard stops them too, until it is evicted.

**Cause.** A lane's log is in one shard, and no other node knows what that shard has confirmed.

**The attempt.** [A model](../../prototypes/stand-in-lanes.pml) lets a publisher use a second lane.

| Draft | Result |
| --- | --- |
| The publisher just changes lane, and listeners hear both | It fails: a later message overtakes a confirmed one |
| Listeners join the second lane when they hear of the outage | It fails: a publisher may hear of it first, and its message is lost in silence |
| Listeners always hear both lanes, and each message names the place of its connection's previous one. A listener waits for that place, or closes its subscribers | It holds, with four messages and two outages, in 836 states |

The third draft would also [order one publisher's channels](one-publishers-channels-arrive-out-of-order.md). It has not been built, for lack of time.
It changes the stored entries and the frames, and nodes and gateways, those of 0.3.0 too, take a message's lane from its channel. The model also lacks pipelines and the messages that shards keep for scripts.

**Tests.** `publish_fails_while_one_shard_is_down.py`, `paused_replica_stops_a_hub.py` and `paused_shard_stops_its_hubs_channels.py` in `tests/known/bugs` are expected to fail.

**A second attempt.** [A prototype](../../prototypes/common-lane.patch) carries all channels in one lane, which moves to another shard when its hub is down or has stalled for 3 s. With it, `publish_fails_while_one_shard_is_down.py` and `paused_shard_stops_its_hubs_channels.py` gave the right result. A cluster of one shard has nowhere to move the lane.

The prototype is not sound yet, and these failures have not been traced:

- In seed 45 of the simulator of messages, at level 4, a message overtakes its publisher's last. Seeds 1 to 400 had passed before hubs began to send their state to the other shards in advance. That seed also hides whether the switches `P11_confirmed`, `P11_ending` and `P5_carried` are caught.
- `test_a_message_does_not_pass_its_publishers_last_from_another_shard` demands a close while a path stays cut, and the subscriber gets a message.
- `test_a_feed_that_joins_late_does_not_overtake_one_that_lags` once saw no second feed.

The prototype also lacks a Spin model, and two of its replacements for tests check less than those tests did.

**Now.** All channels share [one log and its roster](../../decisions/one-log-for-messages.md), so only the hub's shard matters, and its outage stops every `PUBLISH`.
