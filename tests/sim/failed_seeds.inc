// Seeds that have failed, under their causes.
// A copy was offered the stream from beyond the backlog's limit.
34, 256, 280, 290, 1081, 1086, 1094, 1108, 1125, 1256,
// The remnant that the record named was dropped.
121,
// A joining copy was never asked to sync.
137, 372, 727, 1038, 1278,
// Moved slots were not synced at the target.
633, 2153, 2974, 3533,
// A full ring was not drained while awaiting a sync.
1210,
// A restart built on bytes whose sync had failed.
1029,
// Committed bytes were cut before they were applied.
702,
// Shards left down by restarts, resharding and recoveries.
1106, 1123, 1262, 1356, 1396, 1611, 1696, 2006, 2140, 2479, 2666, 3210, 3241, 3259, 3694, 3721,
// A reshard was planned from a stale map.
19631, 130001,
// No node would settle a young shard's record.
110140, 118003, 124523, 126931, 127146, 209856, 213940, 223562, 224916,
// Power failed before a log named its shard.
1295, 200082, 205383,
// Every seed node came back with an empty folder.
227147, 316798,
// A copy discarded its data while it was being admitted.
2867, 319964,
// A restarted node counted its earlier run's votes.
1019857,
// A copy was admitted while an order to discard waited for it.
4400775,
// RECOVER chose a node that was waiting to rebuild.
2782,
// A run that its folder did not name was given a seat.
3211863, 4533842,
// A crash loop pushed out the remnant that a take-over named.
3928099, 4219367,
// A node that only an old map took for alive was given a seat.
899,
// An old tombstone passed for word of a third copy.
200006009,
// Synced copies waited for a later log whose folder had since been emptied.
105013556, 140002134,
// An empty node stopped standing for the lost one once it had answered a FAIL.
21206463, 21208206, 322304432,
// A swap of copies was undone by a spare, for ever.
535, 200000594, 222601787, 300000852,
// A swapped replica was freed for a third shard, and came straight back.
31007462, 131005516, 231000023, 331005745,
// A new shard staged slots before its primary's copy was on disk.
33046137,
// A crash loop pushed out the runs that an unfinished renewal seated.
174204134,
// RECOVER chose a survivor that was on its way to another shard, and it came back empty.
92301499,
// Only some nodes saw that a shard needed RECOVER; and seeds that had not saved the map were never found.
192201658, 390600371,
// The simulator's own mistakes.
1275, 214372, 13299, 101000650, 221402248,
// A node outside the record took over with a full copy that was not on its disk yet.
1470,
// The simulator did not forget a lost node, or took a proof for synced that was not.
2464, 100001766, 100001924, 100001956, 200000029,
// A renewal from disks went on without a sound seat that was in reach.
3379,
