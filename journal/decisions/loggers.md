# Loggers: writing with one full copy

**Replication and the request's path:** Let a joiner sync writes during its full copy.

## The problem

A shard of three copies refuses writes with only one in sync, and a joiner counted only once it had a full copy. With varied values and 11,000 checked operations a second, 0.2.1 refused writes for 123 and 142 s at 4 GB,
which projects to ten minutes at 17 GB. Refused clients retried 50,000 times a second, and starved the copy.

| Option | Writes stop, at 4 GB | Why it was or was not chosen |
| --- | --- | --- |
| Fill the copy's window in each turn | 22.6 s, and 40.9 s on 1 Gbit/s | It still grows with the shard, and the link's limit at 1 Gbit/s is 37 s |
| A faster copy with threaded loading (today's, with `log-first no`) | 8.0 to 9.5 s | Likewise. It stays as the setting |
| Count the joiner as soon as it syncs the stream, with no record | 0.36 s | Unsafe: an eligible copy takes over without those writes (`DRAFT_L1_UNRECORDED`). It is `prototypes/log-first-timing-only.patch` |
| A logger that the record names | 0.35 to 0.79 s | Chosen |

The floor is the time to notice the death, plus the 300 ms for which a last copy waits before it stands alone, plus two ballots. That is about 0.32 s after a kill, and 0.75 s after a freeze.
The runs below are `bench/large-shard --gigabytes 4 --shards 5 two-deaths:…` on a quiet machine of 32 cores, one of each, alternating.

| The second death | `log-first no` | With a logger | Until a second full copy |
| --- | --- | --- | --- |
| A replica is killed; a spare | 7,990 ms | 351 ms | 8.9 s |
| A replica freezes; a borrowed replica | 9,356 ms | 786 ms, and 495 ms more | 7.8 s |
| The primary freezes; a spare is already copying | 9,509 ms | 752 ms | 9.3 s |

The second stop of 495 ms was the frozen replica. Its link was still open and its probation had ended, so the primary began to admit it, and every reply waited. That used to hold up only reads. A silent copy is now never admitted.

In those runs the clients' p99 stayed near 1 s until the copy ended. A probe showed that the wait is on the primary's thread, where an urgent copy took four times as long in each turn as all other work.

## One link or two

The prototype counted the joiner's ordinary link. I gave the logger a link and log records of its own instead, for these reasons.

- A full copy that loses its link starts again as a new copy, and discards its log. That would have thrown away the second copy of acknowledged writes.
- A joiner that began to copy just after the second death starts beyond the anchor, and one that catches up on a long log reaches new writes last.
- A pinned piece stops the stream, and a round would queue behind the pieces in flight. The prototype's p99 at 1 Gbit/s was 23 ms with eight pieces in flight, and 10 ms with two.

The price is that the joiner gets and logs the stream twice, which is 0.8 MB/s at that load. The tail is read back from the disk for a splice, since a limit in memory would have ended the writes of a busy shard.

## What the models and the simulator found

`models/logger.pml` has 20 broken variants. Beyond the first model's, these looser rules fail: a primary's trusted log as a proof by itself, as F4 has it for an only copy; a splice as a proof after a cold renewal;
a primary that outlives a cold renewal while it has a logger, or may have one; and a comparison of logs that ignores tails.

Random plans hardly reached a logger, since a simulated full copy takes milliseconds. A fifth mix holds full copies up, takes all but one copy away, and strikes again once a logger is named. Of its first 1,000 seeds, 696 acknowledged a write through a logger, 521 loaded a tail and 365 spliced one.

- My first check demanded that the logger had synced the whole stream at each reply. It was wrong: a read waits only for its own key (N1).
- Seed 400011522, one of 11,000: a borrowed logger's former shard died too. The node went back to lead that, and dropped a tail that a record named.
- Seed 400000026 looked like a loan that went round for ever. The cause was probation, which held a copy's median wait against the others' lower quartile.
- A model tester lost writes through `quorate recover` twice. A copy that was being drained did not splice. And a logger that was welcomed again hid what it had synced until its next sync. A recovery now waits for every tail that its choice can splice.

## What is given up

For the length of a full copy, new writes are on two disks but in one full copy. [The design](../../docs/dev/design-loggers.md#what-a-third-failure-costs) lists what each third failure costs.
A logger that has been dropped could be made eligible, as S18 does for copies. That would spare one recovery after a fourth failure, at the price of the voters confirming every read, so it was left out.

## One function for succession

The right to lead was an English sentence, where an empty one meant no, and status worked the reasons out again. `judge_succession` now returns `Lead`, `Await` or `NeedsOperator`.
Over 200 seeds of restarts, older folders and second deaths, the builds before and after gave the same totals: 9,916 simulated seconds and 380,163 replies. With the faults of disks and sick machines the totals differ a little. One known cause is that a node with a failing disk no longer announces that it could succeed.
The change removed no lines. The parts are still handed their collaborators one by one.
