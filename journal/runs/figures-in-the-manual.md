# The manual's smaller figures, taken again

`ack-after disk` became the default, and replicas are now dropped early, so three figures that the manual quoted from 56c292e were taken again at c7870af.
The machine had 32 cores, and other work kept it overloaded throughout.

## A rolling restart

`bench/rolling-restart --repeats 5` makes 45 restarts under 50,000 ops/s. The manual said that a primary's restart delays the slowest request by 10 to 12 ms at the median.
The first three runs gave 59 to 113 ms, which looked like a regression. So later runs alternated with 56c292e (`--program`), which has `ack-after memory`.

| Build | Load average at the start | Primaries' restarts | Slowest request of each: median, worst, ms | Longest write outage, ms |
| --- | --- | --- | --- | --- |
| c7870af | 85 | 41 | 59, 287 | 99 |
| c7870af | 82 | 41 | 69, 198 | 87 |
| c7870af | 88 | 41 | 113, 469 | 115 |
| 56c292e | 56 | 14 | 15, 74 | 60 |
| c7870af | 54 | 14 | 23, 57 | 35 |
| 56c292e | 49 | 14 | 7.5, 15 | under 20 |
| c7870af | 44 | 14 | 13, 30 | 25 |
| c7870af | 40 | 41 | 33, 164 | 71 |
| 56c292e | 55 | 41 | 34, 147 | 63 |
| c7870af | 57 | 41 | 28, 152 | 100 |
| 56c292e | 55 | 41 | 7.4, 42 | 34 |
| c7870af | 41 | 41 | 18, 56 | 55 |
| 56c292e | 47 | 41 | 23, 71 | 44 |

No run had an error or a write in doubt. The machine's load explains most of the rise: beside each other, the medians were 13 to 33 ms now and 7 to 34 ms before.
The new build was the slower in three pairs of five, so a cost of some milliseconds is possible, and these runs cannot show it. The aim of no pause over 50 ms was
missed in 8 of the 135 restarts of the last three full runs, and by 56c292e in 4 of 135.

## Stock clients

`bench/clients` ran each fault five times, with the three faults side by side. These are the medians in seconds, with the manual's settings.

| Client | Crash: 56c292e, now | Pause | Silent loss |
| --- | --- | --- | --- |
| redis-py | 0.09, 0.07 | 1.1, 1.0 | 1.1, 1.0 |
| ioredis | 0.27, 0.07 | 2.1, 2.0 | 2.0, 1.0 |
| node-redis | 0.65, 0.15 | 1.4, 1.2 | 1.5, 1.1 |
| Glide | 0.15, 0.07 | 1.6, 1.5 | 1.6, 1.5 |
| phpredis | 0.06, 0.06 | 1.0, 1.0 | 1.0, 1.0 |
| go-redis | 0.12, 0.21 | 1.0, 1.0 | 1.0, 1.0 |

After a pause or a silent loss, the clients' own timeouts of a second set the outage, and on their defaults the same clients stay stuck as before. A faster failover cannot help them, which is why
the manual now sends a reader to the gateway first.

## An idle node

`FLEET_NODES=60 SERVERS=7 GENERATORS=1 IDLE=20 RATE=2000 CONNECTIONS=200 KEYS=2000 PRELOAD=4 CALM=2 bench/fleet-here`, once. The earlier figures are from separate machines.

| Median (most) of 60 nodes | 56c292e | Now |
| --- | --- | --- |
| Resident memory, MB | 14.0 (14.3) | 16.9 (17.3) |
| Of that, not shared, MB | 3.7 (3.9) | 4.1 (4.3) |
| Bus traffic sent, KB/s | 0.99 (1.8) | 1.22 (2.7) |
| Bus thread, % of a core | 0.21 (0.36) | 0.16 (0.24) |
| The whole node, % of a core | | 0.40 (0.68) |
