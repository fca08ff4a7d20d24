# With TLS, a failover sent a gateway into a storm of handshakes

Bugs: gate1-tls-failover-strands-blocked-workers and gate1-tls-subscribers-never-return. A model tester found them.

**How it showed.** With 2,000 blocked workers or subscribers, one crash gave errors and stalls that lasted from 10 s to for ever.

**Cause.** Each dialled a link in the same turn. The handshakes outlasted the 2 s that a link has to be greeted, so all were dropped and dialled again.

**Fix.** At most 16 private links are being opened to a node at a time. While they keep coming, the wait for one counts towards no limit.

**Test.** `test_a_crowd_opens_its_links_a_few_at_a_time`.
