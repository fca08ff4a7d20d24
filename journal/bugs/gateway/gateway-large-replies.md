# Large replies took a gateway past its memory, and held up its other clients

Bugs: 30 and 31. Model testers found them.

**How it showed.** After small replies, 400 pipelined `GET`s of 4 MB took 2.3 GB with `--memory 1024`, and the client was closed. While twenty clients fetched values of 8 MB, another's small write waited for seconds.
Also, 200 `MGET`s of 10,000 keys took 617 MB with `--memory 64`.

**Cause.** A client's window follows the size of its recent replies, and a shared link cannot be paused. The gateway's record of each part of an `MGET` was not counted.

**Fix.** A node answers `LARGE` in place of a read's reply of over 128 KiB. The gateway sends the read again on the same link once its client has room, with about 2 MiB of such replies under way on a link.
A command with many parts waits while the records take a quarter of `--memory`.

In one run each on a busy machine, all 400 replies came with a peak of 28 MB, and the `MGET`s peaked at 68 MB. The small write waited 0.06 s, against 0.10 s with no gateway.

**What failed on the way.** A first fix, [prototypes/large-replies.patch](../../prototypes/large-replies.patch), fetched such replies on private links. It was taken back for two regressions that a model tester found:

- One slow reader stopped a shard's writes for every client of its gateway. A read ahead of a write kept its number in the shared session while it waited, so the shard kept 256 MB of others' replies.
  Now it gives up its number, as do those behind it.
- One `MGET` of 200 large values opened a link for each key. Now no link is opened.

Counting the records as their clients' memory closed those clients, so they wait in place of that.

**Cost.** A node runs a read with a large reply twice, and it takes one more round trip. One client's large reads of one slot go one at a time.

Writes, scripts and transactions [followed later](../overload/large-replies-of-writes.md).

**Tests.** `tests/cluster/test_gateway_large_replies.py`. A fifth of the simulator's gateways take any reply of a few bytes for large.
Two tests need a client whose replies pile up without bound. Plain `GET`s no longer do, so they wrap them in transactions.

A model tester saw a gateway spin beside 520 readers that had stalled, since each waiting read was looked at every 2 ms. After 100 ms it is now looked at ten times a second.
That first made a client that read at full speed stand still for 100 ms at a time, so the 100 ms now count from its last reply.
