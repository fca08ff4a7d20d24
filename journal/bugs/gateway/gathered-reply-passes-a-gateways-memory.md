# A gathered reply passed a gateway's memory

**Found by** a model tester. For a transaction it came with 8a603763, which made `PUBLISH` count all subscribers there.

**How it showed.** With `--memory 400`, a transaction that read 120 MiB and published took a gateway to 507 MiB, against 259 MiB without the `PUBLISH`. An `MGET` of two slots reached 503 MiB.

**Cause.** A reply of several parts was copied into its part, into the whole and into the socket's buffer, beside the link's own copy. The client was counted only after the last part, when all those copies had been made.

**Fix.** Each part is counted before it is kept. A `JoinedReply` owns the parts, and lists which of their bytes follow which. A rule quotes what may be large, and what it copies is limited to the client's room. An `Outbox` hands the reply to the socket's buffer in portions of 256 KiB.

| Option | Verdict |
| --- | --- |
| Only count earlier | It keeps the limit, but closes clients whose replies would fit |
| Write the parts with `writev` | TLS, I/O threads and io_uring each take one run of bytes, so all three would change |
| Hold the portions in the `ReplyQueue` | Pushes, closing and the handover all go by the socket's unsent bytes, so each would need a second rule |
| Keep slices of the link's own buffer | It would halve the peak of a single large part. But a small slice would pin a buffer that other clients share, and a plain reply has that copy too |
| **Portions, behind `Socket`** | Chosen. The gateway's core and its simulator see one socket, as before |

**Result.** With `--memory 128`, an `MGET` of 80 values of 1 MB is served, and one of 160 closes its client. One value of 38 MB peaked at 159 MiB before, and now fits.

**Tests.** `test_a_gathered_reply_may_be_as_large_as_any_other` fails on 0.3.1. `test_large_gathered_replies_keep_their_bytes_and_places_up_to_the_close` and `joined_reply_test.cpp` check the bytes.
