# A deleted user could run `status` and `recover` at a node that was cut off

**Cause.** A node trusts its users only under [a lease](revocations-that-did-not-hold.md#the-lease). An administrator's commands ran without one after a second, on purpose, because
a disaster is when an operator needs them. The node could not tell that operator from a user who had been deleted meanwhile, and `recover` can throw data away.

**Fix.** Those commands need the lease like all others. Without it, the connection must [prove the cluster secret, or a key in the node's folder](../../../docs/dev/design-users.md#an-operator-at-a-node-that-is-cut-off).
Whoever has either can already act as a node.

| Option | Verdict |
| --- | --- |
| Leave `status` and `INFO` open, and guard only what changes something | A revoked login would still read addresses, clients and settings |
| The cluster secret alone | A cluster on one machine may have a password and no secret |
| The tool makes a file in the folder, and the node looks for it | It fails on a full disk, and the data thread would wait for the disk |
| The tool locks a byte of the folder, and the node asks the kernel for that lock | It needs no write, but a volume's folder is often readable by everyone |
| A key that each run writes to its folder, proven as the secret is | Chosen. The node names its folder, so on its machine the tools need no option. A key from a copied folder is useless |
| Prove at every login | Two more round trips, and errors in the statistics of a Redis that `migrate` talks to. The tools prove only when a node asks |

The status page, `/status`, `/events` and `/metrics` took the same old login, and now need the lease too. So a scraper sees a node that is cut off as down.

**A hole in the lease itself.** Reading the rule again showed that a primary which is alone in its record confirmed its users with itself, as "all the in-sync copies of a shard". But an eligible copy can take over
from it, after which a deletion succeeds without it. A test then listed the users at the old primary under the deleted login, on 0.2.1 too. The lease now needs every node that could lead the shard,
which also counts members that have failed or restarted.

**Costs.** With a password, `INFO` and the like get `TRYAGAIN` at a node that is cut off, where they used to be a second late. `status` at a node that hears only a minority takes 2 s, and was 1 s.
A tool of 0.2.1 cannot give the proof. Tests' own calls of `QUORATE` verbs now give it, as the tools do.

**Tests.** The three of `tests/cluster/test_cut_off_logins.py` fail on 0.2.1. The third also failed with only the first fix.
