# Two nodes from one folder never settled

**Found by** a model tester (J40).

**How it showed.** A folder was copied, and a second node started from it. No write was lost, but the roll was renewed 200 to 530 times in 15 s, and `status` said nothing.

**Cause.** Each run took the other's entry for news of its own earlier life, and refuted it. A count of that only wrote a line to the log.

**Fix.** A run that has refuted the same rival 8 times stops taking part, and its errors and `status` say why. One whose copy was in sync before they met holds out for 32, so the newcomer gives way.
The loser falls silent below the winner's entry, so the two never both give way.

**Cost.** The original's shard may fail over once, before the contest ends.

**Test.** `test_of_two_nodes_from_one_folder_one_gives_way`.
