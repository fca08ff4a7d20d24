# A ring that outlives its folder

**Storage and restarts:** Encrypt the ring with a key in its folder.

## The problem

A node that is killed leaves its ring in `/dev/shm`, with the writes that it had not synced. If its folder was then deleted, nobody removed the ring. Its
4 MiB stayed until a reboot, and up to 200 ms of keys and values could be read from it. `test_deleted_folders_leave_nothing_readable_in_shared_memory`
showed that under both `ack-after` settings, and across a change in either direction.

No node can tell a deleted folder from one that was moved, or that is in another container. Under `ack-after memory` such a ring may be the only home of an
acknowledged write. So removing it is no fix, and the bytes themselves must be useless without the folder.

## Options

1. **Only counters are shared under `disk`, and the bytes are encrypted under `memory`.** Not built. Under `disk` a follower still acknowledges a round as soon
   as it is kept, and the first proof of S14 says that a log with its ring has all that its copy acknowledged. That would have needed a weaker meaning, checked
   again for admissions, moves and both changes of the setting.
2. **Encrypt every byte.** Not built. It changes no rule, but AES-128-CTR ran at 9.3 GB/s here (`openssl speed`), which is 0.11 ms for each MB on the data thread
   of every primary.
3. **Encrypt on demand.** Chosen. The log is written from a private ring. `Disk::kept()` became `Disk::keep()`, which encrypts into shared memory whatever is
   not yet synced. Its promise is the same as before, and callers already had to allow for a record that is appended but not kept, since the ring can be full.
   Under `disk` a primary never asks for it, and a follower asks only when it acknowledges a round ahead of its sync. Records other than batches, and all records
   under `memory`, are kept at once, as they were.

## Details

- The key is a file of its own, which the log's thread saves when it is first needed. While that fails, as on a full disk, `keep()` asks for a sync and reports only
  what is synced. So a node starts without the key, and acknowledges nothing that it could not read back.
- At protocol level 2 a node may go back to 0.2.1, so the shared ring gets every byte in plain, at the cost of one more copy. The change happens within a run, by one
  store that sets the head's top bit. Release 0.2.1 takes no bytes from such a ring.
- A starting node removes a dead ring whose folder is out of sight only if the ring says that its log synced every write before acknowledging it. Losing that ring
  is no worse than a reboot, which seals cover. Any other such ring shrinks to its header and its unsynced pages. Receipts stay, since removing one makes a renewal cold.

## Cost

A node has 4 MiB more memory once its log has gone round the ring. The table is for one shard of three under `ack-after disk`, with `valkey-benchmark`, in three alternate runs.
The machine was heavily loaded, so it shows processor time in ms, and can show only that there is no large change. `ack-after memory` and level 2 were not timed.

| SETs | Node | Before | After |
| --- | --- | --- | --- |
| 400,000 of 100 bytes | primary | 579, 371, 605 | 440, 421, 444 |
| | a follower | 208, 137, 230 | 163, 177, 189 |
| 6,000 of 64 KiB | primary | 696, 684, 732 | 528, 658, 778 |
| | a follower | 409, 392, 424 | 345, 412, 460 |

**What failed.** At first a commit mark was not kept under `ack-after disk`. A lone primary that was killed within 200 ms of one then came back refusing to read keys that it had already shown.
It was found by reading. A mark is written only when all before it is committed, so keeping it encrypts little else.
