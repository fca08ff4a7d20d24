# Large replies take a gateway past its memory

Bug: 30, which is **open**. A model tester found it. A fix for its first half was made and taken back.

**How it shows.** After small replies, 400 pipelined `GET`s of 4 MB took 2.3 GB with `--memory 1024`, and the client was closed. Also, 200 `MGET`s of 10,000 keys take 617 MB with `--memory 64`.
Shorter pipelines and smaller `MGET`s avoid both.

**Cause.** A client's window follows the size of its recent replies, and a shared link cannot be paused. The gateway's record of each part of an `MGET` is not counted. Counting it closed those
clients; they would have to wait for room instead.

**What was tried.** In 65985b8, a node answered `LARGE` in place of a reply over 128 KiB on a shared link, and the gateway fetched it on a private link once the client had room for it.
All 400 replies then came, with a peak of 29 MB.

**Why it was taken back.** A model tester found two regressions, both worse than the bug:

- One slow reader stopped a shard's writes for every client of its gateway. A read ahead of a write has a number in the shared session, and kept it while it waited for its client. So the session's
  floor stood still, the shard's stored replies reached 256 MB, and writes got `TRYAGAIN`. A request that waits so would have to give up its number, as would those behind it.
- One `MGET` of 200 values of 140 KB opened a link for each key. With `maxclients 100` it failed, and the idle links kept new clients out of the node. Only a few such fetches should run at a time.

No time was left to have a mended version tested. The change is kept in [prototypes/large-replies.patch](prototypes/large-replies.patch), which names the commit that it applies to.
Two unrelated parts of it stay: a stopping gateway closes any idle client with over 1 MiB unsent, whatever it waits for, and the simulator has runs whose faults are mostly moves.

**Tests.** Two tests of clients that do not read had been changed to pile up replies with transactions. They use plain `GET`s again.
`test_an_mget_of_large_values_takes_no_link_for_each` guards against the second regression. The first has no test in the project.
