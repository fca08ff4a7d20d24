# A gateway sent a harmful request again and again

Bugs: the gateway's side of suspects-one-request-kills-every-copy and review-verbatim-format-breaks-shared-link, and 32. Model testers found them.

**How it showed.** One transaction killed four nodes in turn. A malformed reply, or a transaction above the node's `max-request-size`, broke a shared link for 30 s, and bystanders got `INDOUBT`.

**Cause.** Every lost link led to another send, whatever had broken it.

**Fix.** A node counts as having died of a request if it closed the link and its shard went on without it. After two such deaths for a script or transaction, or three for anything else, the gateway cancels
the request: the client gets the stored reply if there is one, and else an error. A reply of the wrong shape ends the link, and the request whose reply it should have been fails at the second time.
A transaction whose link closes right after the node has refused one of its commands gets that error.

Counting broken links alone would fail innocent requests on a flapping network.

**Cost.** An innocent script that is in flight at two crashes in a row gets an error. It has not run. Replies are still matched by order, so surplus bytes that form a whole reply of the right shape cannot be told from one.

**Tests.** `tests/cluster/test_gateway_guards.py`.
