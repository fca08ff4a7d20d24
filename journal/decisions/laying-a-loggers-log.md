# Laying a logger's log over an older copy

**Replication and the request's path:** Give a logger whole keys in marks that only a recovery reads.

## The problem

A logger's tail held effects on values that it lacked. If a shard lost every full copy, `quorate recover` could only save the tail as a backup of partial keys. A script that kills both replicas, writes, and then destroys the primary lost all of its 2,000 acknowledged writes on 0.3.1.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| `log-first no` | Writes stop for 8 to 9.5 s at 4 GB. It stays as the setting |
| The study's: an ordinary entry with the key's value *before* its first change, and `NOREPLICAS` for a key over 1 MiB | Every follower, feed and backup would apply the images, and a standby would see them as writes. A script names its keys only as it runs, so the hook would lie inside the undo log. And lone writes have run before any logger exists, though a repeat later acknowledges them |
| A mark with the value *after* the write | Chosen. There is one hook, where entries join the stream, and it sees only writes that stand. Nothing else reads marks |
| A large key in one step | A key of 1 GB would stop the loop for seconds, and take 1 GB of backlog |
| A large key in steps, with the commit mark held back | The backlog cannot be trimmed past the commit mark, so it takes as much memory |
| A large key in steps, with only the replies held back | Chosen. The keys that are owed must then outlast the primary, so marks name them, and a snapshot repeats those names |
| A large key in steps before the write runs, so that other keys' writes go on | Not built. It needs the request's keys at the gate, and a second path for scripts |

For the recovery itself I weighed three places.

- **Before the ballot, as a splice.** The copy would then claim the tail's position with other data, and could pass for a log that lacks nothing.
- **Copy the tail to the chosen node first.** A node has room for one tail, and a borrowed logger's may be of another shard.
- **As the new tenure's first writes.** Chosen. Positions stay true, and later copies get the result as they get any write. The record must say that the tail is still to be laid, or a restart would serve half of it.

## What checking the design found

- `FLUSHALL` has no effects for empty slots, so an older copy's deleted keys came back after it. A flush now has an image of the empty slots.
- A library's keys refer to each other, so the library is imaged whole.
- A standby's table says that its slots hold a state of the source. Laid slots would not, so a standby's slots are skipped.
- The logger's link outlasts the anchor by a moment, and the writes of that moment have no images. A closing mark stops the reader.
- A logger that is itself chosen took its first snapshot at once, and that replaced the log which held its tail (`L9_kept`).
- A copy over a key is not a whole write unless its source was known whole (`DRAFT_L8_COPY`).
- My first design looked only beyond the commit mark for what a new primary owes. A long image lets the commit mark pass its write (`DRAFT_L8_INHERITED`).
- The model's first property was wrong: it demanded that a key keep every write's bit, though a copy replaces the key.

`PartialLists` was to go. It stays for tails of protocol level 4, which have no images, and which a node may still hold after its upgrade.

`models/images.pml` has 1.0 million states with two writes and a restart, 8.4 million with three writes, and 39 million with two restarts.

## What it costs while a shard has a logger

These are three runs of each release, alternating, with `redis-benchmark -c 32 -P 16` and keys picked evenly. Sixteen nodes and the client shared four cores of a busy machine, on loopback, so the primary's processor time says more than the rates do.
The logger's full copy had ended but could not be saved, so it still followed the stream too.

| Writes | Primary's µs a write, 0.3.1 | With images | Stream's bytes a write | Thousands a second, 0.3.1 | With images |
| --- | --- | --- | --- | --- | --- |
| `SET` of 100 bytes | 1.87, 1.78, 1.82 | 1.59, 1.86, 2.27 | 126, unchanged | 178, 217, 222 | 248, 201, 162 |
| `HINCRBY` on 2,000 hashes of 8 fields | 1.67, 1.60, 1.70 | 1.80, 2.25, 2.25 | from 30 to 33 | 255, 290, 253 | 277, 206, 229 |
| The same, 200,000 times on 200,000 hashes | 1.71, 1.48, 1.60 | 3.17, 3.62, 4.44 | from 29 to 327 | 216, 317, 287 | 198, 152, 119 |
| `RPUSH`, 40,000 times on 20,000 lists of 2 KB | 2.09, 1.78, 2.17 | 5.23, 5.21, 6.09 | from 75 to 1,033 | 200, 323, 231 | 127, 121, 96 |

So a key's first change costs the key's size and a few microseconds, and later changes cost under 0.6 µs more. At 11,000 writes a second that are all first changes to such hashes, that is 3% of a core and 3.3 MB/s.

The first `RPUSH` to a list of 100 MB took 223, 253 and 294 ms, where it had taken 1 ms. The slowest read of another key meanwhile took 7, 13 and 12 ms. A shard with two full copies pays one test of a flag for each write.
