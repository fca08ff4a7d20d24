# Migrating: copy changed keys afresh, and replay only the large ones

**Tools and operations:** Copy changed keys afresh, and replay only large ones.

## The problem

A firm on Redis Cluster could not move in. It needs a copy under load, a cut-over of under a second, and a way back. Either side
may fail over meanwhile, and one of the two sides loses acknowledged writes when it does.

## How to carry changes

The first three were weighed on paper, and not built.

1. **Be a replica: load the RDB file and run the stream of commands.** Running `INCR` or `LPUSH` needs to happen exactly once through a
   failover of the target, in both directions, and Redis has nothing like `ONCE`. A lone Redis replicates commands that span slots. Redis 8.8
   replicates commands that Quorate lacks. And the target expires keys by its own clock: a counter can expire there just before an `INCR` that
   found it alive at the source, and then lives for ever.
2. **`CLIENT TRACKING` or keyspace notifications, and copy each key that is named.** Neither can be resumed after a failover, and a stream's groups
   change without an invalidation.
3. **Read the stream only to learn which keys changed, and copy those afresh.** A copy is safe to repeat, needs no knowledge of the command beyond where its
   keys are, and folds many changes to a hot key into one. But each `XADD` to a large stream would copy all of it.
4. **That, but replay the changes to keys of over 16 KiB.** This is what was built.

Replay is only an optimisation. A large key is copied in a transaction with `ROLE`, which gives the offset from which its changes count. Any error,
lost connection or unknown command sends the key back to being copied. Expiry needs no clock: the key's deadline is read on the target before each change to it and
after each round, and must be the expected one. A key that expired and was made again has none. `test_a_key_that_expires_on_the_target_while_the_source_keeps_it` is that case.
With a third of the writes going to six keys of 40 KB or more, the target takes under 400 bytes for each write, which a test holds it to.

Since the stream is only a list of names, no RDB file is needed. `PSYNC` from the offset that `INFO` has just shown gives `+CONTINUE` with no fork. So
the first copy is `SCAN` and `DUMP`, the same code in both directions, and it works without `--follow` where `PSYNC` is forbidden.

Two cases come from Redis being asynchronous. A `DUMP` may show a write that a failover then loses, although the stream resumes cleanly. So a key stays in doubt
until the stream has passed the moment at which it was read. And when a Redis *target* fails over, nothing says what it lost, so its slots are copied again.

## Speed

One shard each side, 500,000 strings of 100 bytes, on a machine with a load average of 35 on 32 cores. Times are seconds.

| Version | Direction | Copy | Source's CPU | Target's CPU | Tool's CPU | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| One batch read while one is written, on one thread | in | 2.99 | 1.71 | 0.53 | 0.69 | 22 |
| The same | out | 1.88 | 0.58 | 0.78 | 0.74 | 35 |
| Two batches asked for, `SCAN` on its own connection, the target on its own thread (4be3f74) | in | 1.41 | 1.25 | 0.48 | 0.75 | 47 |
| The same | out | 1.23 | 0.49 | 0.79 | 0.85 | 54 |

The first version was meant to overlap the three, and its time was their sum. The source sat idle during each `SCAN` and while the next request was built.

The source was then the limit on the way in, since `DUMP` tries to compress each string. Two runs each, with batches of 4 MB:

| Random strings of | `DUMP` alone, as in 4be3f74: MB/s | Source's CPU | `GET` first: MB/s | Source's CPU |
| --- | --- | --- | --- | --- |
| 100 bytes, 66 MB | 35, 23 | 1.52, 1.79 | 43, 42 | 1.30, 1.30 |
| 1,000 bytes, 200 MB | 80, 85 | 1.47, 1.52 | 130, 117 | 0.68, 0.64 |
| 32,000 bytes, 200 MB | 132, 130 | 1.05, 1.02 | 179, 181 | 0.10, 0.10 |
| Tollgate's mix of types, 29 MB | 22, 32 | 0.78, 0.74 | 24, 16 | 0.78, 0.77 |

`GET` is tried only while the last batch was mostly strings, so a mix costs no more CPU; its last two runs had a load average of 65. It was kept.
The runs in `docs/migration.md` had load averages of 40 to 87, and are lower.

Three more changes went in together (0a41aa7). Neighbouring keys of one slot share an `MGET`, up to 16. A short string is written with `SET`. And without `--follow` or `--max-rate`, a slice of
work lasts 500 ms in place of 100, since both sides idle between slices. With 800,000 strings of 100 bytes and Valkey 9.1, at load averages of 35 to 65:

| Version | In: MB/s | Valkey's CPU | Out: MB/s | Valkey's CPU |
| --- | --- | --- | --- | --- |
| `SET` alone | 35, 35 | 2.61, 2.63 | 49, 48 | 1.46, 1.35 |
| With `MGET` and longer slices | 43, 41 | 2.29, 2.13 | 57, 60 | 1.46, 1.31 |

On an otherwise idle machine, `bench/migrate --megabytes 100 --keys 100000 --seconds 4` ran three times each at d96e01c and dfac7d1, alternately. These are MB/s:

| Data | In, before | In, after | Out, before | Out, after |
| --- | --- | --- | --- | --- |
| 100 bytes | 33 (32-40) | 49 (48-64) | 32 (32-36) | 51 (51-55) |
| 1,000 bytes | 134 (99-140) | 152 (121-179) | 124 (109-128) | 149 (146-181) |
| 32,000 bytes | 145 (139-164) | 162 (160-162) | 250 (248-279) | 278 (236-305) |
| Tollgate's, under load | 18 (17-18) | 15 (12-20) | 30 (25-34) | 32 (24-34) |

The gain is clear at 100 bytes, and at 1,000 on the way out. Elsewhere the ranges overlap; Tollgate's median on the way in is lower.

On the way in Valkey is then busy for 85 to 90% of the copy. Leaving out `PEXPIRETIME` when the source has no deadlines at all would help only such data, so it was not built.

**The aim of 100 MB/s a shard is met from about 1,000 bytes a value, and missed below.** At 100 bytes it would take 750,000 keys a second, and Valkey gave 360,000 to 480,000 to
`SCAN`, `MGET` and `PEXPIRETIME`. Only reading an RDB file would pass that, at the price of a fork, a second way to copy, and a stream that piles up at the source meanwhile.

With `quorate bench` flat out on the source, the lag was 72 ms going in and 39 ms going out, and the cut-over took 0.10 and 0.12 s.

## What real servers taught

The formats came from `DUMP` on Redis 6.2, 7.0 and 8.8 and Valkey 9.1; `tests/fixtures/rdb-payloads.txt` keeps those payloads.

- **Servers disagree on listpacks.** An element of exactly 16,383 bytes ends in three bytes of size on Redis 7.0, 7.2 and 7.4, and in two on Redis 8.8 and Valkey 9.1.
  A test's list of edge sizes found it: the newer servers accepted our payload, and crashed on reading the stream. No other encoding avoids the size, and we could not get the
  releases in between to learn whether the RDB version tells them apart. So the tool asks the target with a probe, and `RDBDUMP` refuses to guess.
- Valkey's type 22 and Redis's 24 and 25 hold fields that expire, in different layouts.
- Valkey 9.1's replica lacked a consumer that `XREADGROUP` had made without giving it an entry, and Redis 7.0 does not replicate `entries-read`. The first version of the comparison
  included both, and would have blocked a cut-over on a difference that the source's own replicas have.
- Redis's `CLUSTER SLOTS` left out a replica of a young cluster. When that replica was promoted, the tool knew no live node. It now takes its seeds from `CLUSTER NODES`.

LZF and CRC-64 are written here, in about 20 lines each, since Debian ships `liblzf` and ISA-L only as shared libraries and the executable needs only glibc.
The parser was fuzzed with coverage under ASan and UBSan for 300 s, 2.2 million inputs, with no finding.
