# What a node may assume about its neighbours

**Storage and restarts:** Assume little about a node's neighbours.

## Rings

A node removed the rings of dead runs whose folders it could not see. In containers that share a ring folder it sees none but its own, so the first to
start removed the others', and `quorate recover` then lost 134 writes. A path alone also matches a neighbour's, since each container may use `/data`. An id alone matches a copied folder's.
A ring is now a node's own only if both match, or its log names it. The price is 4 MiB left until the next boot when a killed node's folder is deleted.

A ring on ext4 passed for proof after a power cut, and brought an old value back. Recording the kernel's boot id would miss a file system that fails and is mounted again in one boot.
Taking such a ring for no proof would quietly end `memory`'s restarts after `kill -9`. So the node refuses the setting.

## Memory

Nine nodes on one machine each took half of it as `maxmemory`.

| Count the neighbours by | Why not |
| --- | --- |
| Locked rings, or processes | Unrelated clusters and parallel tests would lower each other's limits at random |
| Refusing writes when the machine's free memory is low | Copies of one shard would disagree, and no limit could be shown or planned for |
| The cluster's own map: the same `host` label, or loopback | Chosen |

A control group's limit is divided only among the nodes in that group, so a limit for each unit stays whole. A percentage that an operator wrote keeps its meaning,
because it may have been divided by hand already. Locked rings were [later counted as well](../bugs/tools/clusters-outgrow-their-machine.md), so that two clusters know of each other.

## Files that cannot be read

A failed read of `node-id` or the votes passed for an empty file, and one of the snapshot or log for damage. The node then replaced what might have been readable a moment later,
and a fault in shared storage would do that to all copies at once. Now it stops. A bad sector therefore keeps a node down until someone empties its folder, and a spare takes its place.
