# Large replies took a gateway past its memory

Bug: the first half of 30. A model tester found it.

**How it showed.** After small replies, 400 pipelined `GET`s of 4 MB took 2.3 GB with `--memory 1024`, and the client was closed.

**Cause.** A client's window followed the size of its recent replies, and a shared link cannot be paused.

**Fix.** As in the refused draft, a node answers `LARGE` in place of a reply over 128 KiB on a shared link. The gateway fetches it on a private link once the client has room for it. Only tagged reads are
refused so, and the gateway tags those that are pipelined; a lone read's reply still takes the shared link.

This does not cure 31, where such replies delay other clients. Nor does it cure the second half of 30: 200 `MGET`s of 10,000 keys take 617 MB with `--memory 64`, because the gateway's record of each
part is not counted. Counting it closed those clients, so that was taken back; they would have to wait for room instead.

**Cost.** One more round trip for such a reply, and about 60 bytes more for each pipelined read.

**Test.** `test_large_replies_after_small_ones_come_at_their_readers_pace`. The simulator draws limits of a few bytes.
