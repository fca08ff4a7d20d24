# One client's refused read starved a gateway's other reads of the slot

A model tester found it.

**How it showed.** A lone primary refuses to show that a key has expired. Through a gateway, reads of live keys in the same slot then waited 10 s and failed.

**Cause.** A node refuses what lies behind a refused request for its slot, to keep a client's order. On a shared link that took in other clients' reads, and the retries kept them in step.
The gateway also took the refusals for an outage of the whole shard.

**Fix.** A gateway's reads are exempt, since it drops the reply of any that has overtaken its client's earlier request. It treats this refusal as it does that of a restore, which is about some keys only.

**Cost.** A read of the hidden key always waits for `--hold-time`. The first refusal still holds up the link for the node's own `hold-time`.

**Test.** `test_a_refused_read_fails_no_other_read_on_a_gateways_link` in `tests/cluster/test_lone_copy.py`.
