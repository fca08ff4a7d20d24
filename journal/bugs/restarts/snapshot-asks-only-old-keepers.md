# A snapshot from before a cluster grew asked only its old keepers

A model tester found it. One disk of a shard's only copy was put back while all other nodes ran. The keepers in its old map had no later beat, so it trusted itself and served the old value.

The inquiry ended for good once those had answered, though gossip brought the new nodes before the take-over. Now a restarted node that has yet to lead or follow also asks each keeper that its map gains, and is not trusted meanwhile. The switch `F3_grown` lets the older folder answer.

A first reading of the same lead had wrongly called the code right, since the old keepers are asked. But they stop getting beats when the new ones join.

A node that is exposed only after it has taken over still goes on serving, and only logs the doubt.
