# With TLS, a failover sent a gateway into a storm of handshakes

Bugs: tls-failover-strands-blocked-workers and tls-subscribers-never-return. A model tester found them.

**How it showed.** With 2,000 blocked workers or subscribers, one crash gave errors and stalls that lasted from 10 s to for ever.

**Cause.** Each dialled a link in the same turn. The handshakes outlasted the 2 s that a link has to be greeted, so all were dropped and dialled again.

**Fix.** At most 16 private links are being opened to a node at a time. While they keep coming, the wait for one counts towards no limit.

A model tester found that subscribers then moved to a new primary at only 16 every 20 ms, and missed acknowledged messages. Now the next dials as soon as a greeting ends,
and the gateway's messages for that shard wait for the crowd, for 2 s at most (`test_messages_wait_for_a_crowd_of_subscribers_to_move`). Publishers at other gateways do not wait for it.

**Test.** `test_a_crowd_opens_its_links_a_few_at_a_time`.
