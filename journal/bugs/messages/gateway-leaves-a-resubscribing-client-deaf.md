# A client that subscribed again during an outage stayed open and deaf

**Found by** a model tester.

**How it showed.** A shard was down for 14 s. The gateway closed ioredis's shard subscriber, whose next `SSUBSCRIBE` got `TRYAGAIN` after 10 s. ioredis stayed connected, and never heard the channel again.

**Cause.** The library subscribes again after a close, and not after an error.

**Fix.** When no node has confirmed a subscription within the hold time, the gateway closes the client with no reply. ioredis then sends its unanswered command again.
The tester proposed a close after the error. By ioredis's source, it would by then have forgotten the subscription. A gateway that has no free link still says `TRYAGAIN`.

**Cost.** The client's other subscriptions end with that connection, every 10 s for as long as it asks for a channel of a shard that is down.

**Test.** `test_a_client_whose_subscription_no_node_confirms_is_closed`. The tester's script, with ioredis itself, now hears the later message.
