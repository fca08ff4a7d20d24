# The code's assumptions, read against their documentation

Tests run on one kernel, as root, with polite clients. So the code that touches Linux, OpenSSL, Lua and jemalloc was
read beside their manuals: Debian 12's pages, named below, the Lua 5.1 reference manual, and the part of `protocol/RESP3.md`
in `redis/redis-specifications` that defines the simple types, arrays, maps and sets.

## Mismatches

| Assumed | The source says | What happened | Now |
| --- | --- | --- | --- |
| Each write's completion is in the ring when `io_uring_enter` returns | io_uring_setup(2): when the ring is full, the kernel keeps completions in a list of its own | See below | The loop drains that list before it judges writes |
| A TLS peer that is done also closes its socket | SSL_get_error(3): after `close_notify` nothing more can be read, and the transport may stay open | A client that waited for the node's own notice hung. What it sent next piled up in OpenSSL's buffer, outside every limit and before any login: 200 MB took a node from 14 to 230 MB | The notice ends the input, and the node answers it. The same run stays at 14 MB |
| Loading a key checks it against the certificate | SSL_CTX_use_certificate(3) says so, but also that a context holds a pair for each algorithm | A node started with an Ed25519 key and a P-256 certificate | It refuses, naming both files |
| Syncing a new folder and its parent is enough | fsync(2): each name needs a sync of the folder that holds it | By reading only. `--dir` may make several levels, and a backup never synced its folder's own name | Both sync the whole path |
| A vote file that reads back whole is on the disk | fsync(2) | By reading only. A run killed before its sync leaves the newest save in the page cache, and the next run overwrote the only synced one | The first save writes and syncs the loaded one again, as the log already did with its tail |
| The bus thread gets its priority | setpriority(2): without privileges that needs `RLIMIT_NICE` | By reading only. Tests run as root, and the unit has no capabilities | The unit sets `LimitNICE` (systemd.exec(5)); not yet tried under systemd |
| The bus gets its 4 MB buffer | socket(7): `rmem_max` bounds it | The development machine's limit is 4 MB, which hid this | The manual says to raise it |
| `/dev/shm` lasts until power is lost | logind.conf(5): by default a login user's shared memory is removed at logout | Safe, since a missing ring proves nothing, but a cold start would need an operator | The manual says so |

### The overflow

A write that succeeds posts no completion, so one whose completion is late counts as sent in full. No test could show it,
because the development kernel hands over about 20 completions a call (liburing's issue 1474 reports the same of 6.17), and
the ring holds 2,048. The manual promises no such bound, and the node uses io_uring from Linux 6.1.

To stand in for a kernel without the bound, a scratch build repeated `io_uring_enter` until no work was left. A node was
paused, 12,000 clients sent `PING` and one asked for 8 MB, and the node was resumed. It ended on a write's stray completion,
with 6.8 MB delivered. With the fix the same build sent all of it. One run each; no older kernel was at hand.

## Assumptions that held

| Assumption | Source |
| --- | --- |
| A UDP send can fail with an earlier datagram's error, and `IP_RECVERR` queues each error on an unconnected socket | udp(7), ip(7) |
| An `flock` lasts while any duplicate of its descriptor does, so the heap keeper must close its copies | flock(2) |
| The keeper's `munmap` acts on the node's mappings, and `close_range` needs Linux 5.9, without which the keeper ends | clone(2), close_range(2) |
| Writes to a range reserved by `fallocate` cannot fail for lack of space | fallocate(2) |
| `signalfd` needs the signals blocked. Every thread had them so, jemalloc's too, by `/proc` | signalfd(2) |
| A multishot receive has ended when `IORING_CQE_F_MORE` is absent; deferred work needs one thread and `GETEVENTS` | io_uring_prep_recv_multishot(3), io_uring_setup(2) |
| `SSL_get_error` needs an empty error queue, and `SSL_shutdown` must not follow a fatal error | SSL_get_error(3), SSL_shutdown(3) |
| An `oversize_threshold` of 0 turns that arena off | jemalloc(3) |
| Lua's allocator must not refuse to shrink; count hooks do not fire inside C functions; `lua_tolstring` must not touch a key during `lua_next`; deep conversions need `lua_checkstack` | Lua 5.1 manual |
| Statuses and errors hold no CR or LF; doubles are `inf`, `-inf`, `nan` or start with a digit; a verbatim string has a three-byte format | RESP3 |

## Relied on, though the manuals do not promise it

| Behaviour | If it changes |
| --- | --- |
| `EVP_MAC_init` with no key keeps the last one | The seal's unit tests fail. OpenSSL is linked statically |
| `SSL_set1_host` takes an IP address too | The tools refuse such a node |
| jemalloc knows `slab_sizes` | A warning at start, and about 3% more memory |
| A short io_uring send with `MSG_WAITALL` counts as failed, and posts its count | The test of a value larger than every buffer fails |
| A buffer ring aligned to 4,096 bytes is page-aligned | With larger pages `io auto` may fall back to epoll |
