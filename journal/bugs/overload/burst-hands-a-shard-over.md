# A burst of large writes made a healthy primary hand over

**Found by** the full CI, once the logger drill sent its 1,000 filler values in one burst again. It then showed in one of three runs on a busy machine.

**How it showed.** The primary handed over during the burst, since "its answers often took 9 ms, where a replica took 1 ms", and the filler got `MOVED`.
With every machine's link held to 25 MB/s, the filler got `TRYAGAIN` instead, in four runs of four.

**Causes.**

1. A primary sends its stream once for each replica, and its answers to echoes queued behind that. The replica that it was compared with sent little.
2. A primary ran up to 32 MiB of writes ahead of its followers, whatever the network's speed. One round then took longer than `hold-time`.

**Fixes.**

1. A fault never makes a link carry more. So while a primary delivers over twice its usual stream, its echoes say so, and the examination ends.
2. Writes wait once what is on its way would take 250 ms at the recent rate, and is over 2 MiB.

**Cost.** A primary that falls sick during a surge, and still delivers twice its usual stream, stays for up to 85 s longer. A replica of 0.3.0 ignores the new field of the echo. The second rule's effect on peak throughput was not measured.

**Tests.** The drills `write-burst` and `logger-power-cuts`, `surge_test.cpp`, `HeavyWrites.ADelayThatComesWithThemCostsNoPrimary` and `HeavyWrites.APrimaryThatFallsSickUnderThemIsStillReplaced`.
A story of the burst was tried first. The simulator's TCP keeps one packet in flight on a capped link, so it builds no queue.
`write-burst` passes without the first fix, so the story puts a delay in the queue's place. That story also showed that clients which write in step ended a surge after 3 s, until the backlog was averaged.

**Two regressions.** A model tester found both. A value of 300 KB twice a second counted as an endless surge, so a slow primary stayed. A surge must now show over a second too (`SurgeTest.ALargeValueNowAndThenIsNone`).
And one value of 28 MB held a small write until it was refused. Now 64 KiB pass every 100 ms (`HeavyWrites.OneHugeValueDoesNotCloseTheGate`).

The shorter rounds also let the primary compare its replicas during a burst, and it dropped the one that got less of its link, in five runs of six. No replica is now dropped for late answers during a surge (`HeavyWrites.AReplicaThatGetsLessOfTheLinkInABurstStays`). So a replica that falls sick then stays longer too.

**Still open.** A load that fills the link for over 85 s, or grows to that slowly, looks the same as a capped link. Its primary may then hand over (`OpenBugs.ALoadThatFillsItsLinkForMinutesCostsNoPrimary`). A surge with no end would never let a sick primary of a busy, noisy shard be replaced.

Part of the first regression is open too. A slow primary stays while a client writes a megabyte or more every second or two (`slow_primary_stays_beside_large_values`).
Taking each peak that was carried promptly for usual cured that for 1 MB a second, but not for 4 MB every two, and a burst dropped a healthy replica again in two runs of two. It was taken back.
The surge stays, since the old bug took only plain use, and this one takes a sick link as well.
