// Seeds that have failed, by cause.
34, 256, 280, 290, 1081, 1086, 1094, 1108, 1125, 1256,  // Offered the stream from beyond the backlog's limit.
121,                                                    // The remnant that the record named was dropped.
137, 372, 727, 1038, 1278,                              // A joining copy was never asked to sync.
633, 2153, 2974, 3533,                                  // Moved slots were not synced at the target.
1210,                                                   // A full ring was not drained while awaiting a sync.
1029,                                                   // A restart built on bytes whose sync had failed.
702,                                                    // Committed bytes were cut before they were applied.
1106, 1123, 1262, 1295, 1356, 1396, 1611, 1696, 2006,   // Shards left down by restarts and resharding.
2140, 2479, 2666, 3210, 3241, 3259, 3694, 3721,         // The same, and recoveries.
19631,                                                  // A reshard planned from a stale map.
