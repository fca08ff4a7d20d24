# One rack under two spellings

**Found by** a model tester (fault 24). With one machine labelled `R1` among `r1`, that rack's loss stopped every shard, and status showed each as `ok`.

**Cause.** Labels were compared as bytes. And with no majority no node is declared FAIL, so the map alone says that every shard serves.

**Fix.** Labels with the same words and numbers are one, whatever their case, punctuation and leading zeros. A label that ends in a comment is refused. With no majority, status asks every node, and shows a shard as down if an in-sync copy does not answer. This comes from an unlanded draft.

That test then failed 2 runs of 20. A node called the voters only after a suspicion of its own, and a replica whose random probes missed the dead nodes had none. A node that is asked for its status
now also calls them in the background, every ten node timeouts at most. So its first answer can still be out of date, and one that is asked again is right.

**Cost.** Two racks or hosts that differ only in that way now count as one. A misspelt word still makes another rack.

**Tests.** `tests/cluster/test_labels.py` and `tests/unit/cluster/labels_test.cpp`.
