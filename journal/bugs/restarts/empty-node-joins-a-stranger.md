# An empty node joined the wrong cluster

**How it showed.** Two clusters shared a secret. A new node started at the address of the other cluster's dead node, and its only seed, which was not up yet, was at another such address.
The other cluster took it in as a spare, and could have given it a shard's data.

**Cause.** So that emptied seeds could come back, a cluster invited an empty node at a lost node's address if it knew all of that node's seeds as its own addresses.

| Option | Verdict |
| --- | --- |
| Also demand the lost node's `host` label | A rebuilt machine keeps its name, and so does a pod. Not built |
| Invite only if the node's seeds are the inviter's own `join` list | It fixes the script, and keeps the old convenience. But a new cluster on the old seeds' machines has that very list, and looks the same in every message. Not built |
| **An empty node joins only through its own seeds, or by `CREATE`** | Chosen (D4). It deletes the rule, with its hashes of seeds |

**Cost.** If a node is emptied together with all of its seeds, or has none, a person must start it with `--join`. Its log gives the address to use. The other emptied nodes then follow through it.
The simulator's operator takes that step, and only when every seed is outside the cluster.

**Tests.** `test_a_new_cluster_can_be_created_at_the_addresses_of_anothers_dead_nodes`, which fails on 0.2.1 with and without seeds, and the broken rule `D4_own_seeds`.
