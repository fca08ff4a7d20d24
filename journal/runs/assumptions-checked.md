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
| The bus thread gets its priority | setpriority(2): without privileges that needs `RLIMIT_NICE` | By reading only. Tests run as root, and the unit has no capabilities | The unit sets `LimitNICE` (systemd.exec(5)). Under systemd 252 the thread has it |
| The bus gets its 4 MB buffer | socket(7): `rmem_max` bounds it | The development machine's limit is 4 MB, which hid this | The manual says to raise it |
| A name has one address | getaddrinfo(3): it returns a sorted list, to be tried in turn | With one seed name for four machines, the first of them gone, three nodes on new addresses never found each other | Probes of a seed also go to four of its other addresses, drawn afresh each second |
| `accept` and `socket` do not block | `expand_fdtable` in Linux's `fs/file.c` waits for an RCU grace period if the process has threads. No manual page says so | 29 to 35 ms at each doubling of the table | The table is grown once, at start |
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
| `accept` may fail with the new connection's own error, which is to be taken as `EAGAIN` | accept(2) |
| `MADV_DONTNEED` rounds its length up to a page. The heap's ranges end on 64 KB, so a larger page size zeroes no neighbour | madvise(2) |
| Direct I/O is unsafe beside `fork`, which copies on write. The keeper shares the memory instead | open(2), clone(2) |
| The monotonic clock stops while a machine is suspended. Nothing safe rests on it | clock_gettime(2) |
| The listen backlog is silently cut to `somaxconn`, as the manual's limits say | listen(2) |
| An `oversize_threshold` of 0 turns that arena off | jemalloc(3) |
| Lua's allocator must not refuse to shrink; count hooks do not fire inside C functions; `lua_tolstring` must not touch a key during `lua_next`; deep conversions need `lua_checkstack` | Lua 5.1 manual |
| Statuses and errors hold no CR or LF; doubles are `inf`, `-inf`, `nan` or start with a digit; a verbatim string has a three-byte format | RESP3 |

## Relied on, though the manuals do not promise it

| Behaviour | If it changes |
| --- | --- |
| `EVP_MAC_init` with no key keeps the last one | The seal's unit tests fail. OpenSSL is linked statically |
| jemalloc knows `slab_sizes` | A warning at start, and about 3% more memory |
| A short io_uring send with `MSG_WAITALL` counts as failed, and posts its count | The test of a value larger than every buffer fails |
| Direct and cached writes to one file stay coherent. open(2) advises against mixing them, above all where they overlap; here they share no 4 KB page unless a failed write is repeated | A block's checksum fails, and the copy is rebuilt |
| Each write to an eventfd, and each expiry of a timerfd, is an edge for epoll, though neither is read | Every test hangs |
| A socket bound to `::` also takes IPv4. ipv6(7): only while `bindv6only` is 0, its default | Such a node must bind an address of the family in use |
| A buffer ring aligned to 4,096 bytes is page-aligned | With larger pages `io auto` may fall back to epoll |

## io_uring, direct writes, TLS and Redis's formats

A second reading used liburing's manual pages of August 2026, Linux's `io_uring/net.c` and `fs/iomap/direct-io.c`, OpenSSL's manual of August 2026,
and the sources of Redis and Valkey of October 2024. [What it found](hunt-by-reading-io.md) has a page of its own.

| Assumed | Source | Verdict |
| --- | --- | --- |
| A direct write with `RWF_DSYNC` is durable when it completes, also through io_uring | `iomap_dio_rw` and `iomap_dio_complete` | Holds. It uses FUA only on a mapped extent that is neither new, shared nor dirty. Any other write, also to an unwritten extent, ends with a full data sync, after the extent is converted. So preparing zeros buys speed, and safety does not rest on it |
| Such a write makes nothing else durable | The same | True with FUA, and nothing else needs it: the zeros and the file's size were synced by `fdatasync` first |
| A direct write may be short, and its sync may fail after its data is written | The same | Either gives a result other than the full size, and the log's thread repeats it. Now tested on the real kernel |
| Reading the open segment through the cache is safe | The same | A write drops those pages before and after. One that finds them cached is passed to a kernel thread, and is only slower |
| A send with `MSG_DONTWAIT` is never retried later | `io_sendmsg_prep` sets `REQ_F_NOWAIT` | Holds |
| A short send with `MSG_WAITALL` posts a completion, though success is skipped | io_uring_enter(2): failure means what breaks a chain of links. io_uring_prep_send(3): with that flag a short send does | Holds, so the manual does promise the completion. Only the count in it is taken from the source |
| No completion is lost | io_uring_enter(2), `EBADR`: one may be dropped when the kernel has no memory | Did not hold. A short send would have passed for a whole one, so the process now stops. By reading only |
| Closing a descriptor does not end its read | io_uring_cancelation(7) | Holds, and each close cancels. Late completions are told by a generation, and their buffers are returned |
| A cancellation finds a read that the kernel has set aside after 32 buffers | liburing's issue 1375 reports a miss on 6.11, with no cause | Held on 7.3, in 114 trials of closing under a flood, some with a read in that state |
| A multishot read reports the end of input | liburing's issue 1549: on a Unix socket, some kernels miss an end that follows data at once | Not fixed, and no such kernel was at hand. Only a gateway has Unix sockets. It would notice at its next write to that client, and `--io epoll` avoids it |
| An idle TLS session holds no buffer | BIO_s_mem(3): the buffer is extended as needed, and nothing says that it shrinks | Did not hold. Sessions now have a BIO of their own, which answers `BIO_CTRL_FLUSH` as SSL_set_bio(3) demands |
| Checking a server's name is enough | SSL_set1_host(3) advises sending the name too | The tools and the gateway now send it |
| `SSL_set1_host` takes an IP address | SSL_set1_host(3) | The current manual promises it |
| RDB's type numbers up to 25, the deadlines of types 24 and 25, and the three listpack sizes that older servers end differently | `rdb.h`, `rdb.c`, `listpack.c` | They match. Types 26 to 28 and Valkey's 22 are newer than these sources, and were checked only against real servers |
| `PSYNC` takes the next offset, `+CONTINUE` names the history, an empty `rdb-filter-only` leaves out all data, and an `ACK` of 0 starts the stream but satisfies no `WAIT` | `replication.c` | They match. The tool does count as a replica for `min-replicas-to-write` |
| HyperLogLog's seed, index, rank, run codes, stale bit and estimator | `hyperloglog.c` | They match |
