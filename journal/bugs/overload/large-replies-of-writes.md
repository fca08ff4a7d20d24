# Large replies to writes took a gateway past its memory

Bug: large_replies_of_writes_pass_the_memory, which [the fix for reads](../gateway/gateway-large-replies.md) had left open. A model tester found it.

**How it showed.** After small replies, 100 pipelined `GETEX`s of 4 MB took a gateway past `--memory 64`, and their client was closed.

**Cause.** A write was thought not to be repeatable, so its reply came unasked.

**Fix.** Scripts, transactions and most pops already run under [an undo log](../../decisions/undo-log.md). The node now rolls one back if its reply is too large, and answers `LARGE` as it does for a read.
The other writes that return a value open the log when that value is large. The model tester's client now got all 100 replies, with a peak of 33 MB in one run.

Keeping the reply at the shard until the client has room was considered. It would hold back the session's floor, which is what sank the first fix for reads.

**What that broke.** A model tester found that each large reply had the rest of its pipeline refused and sent again: 1,527 MB for 40 MB of `GETSET`s.
After `LARGE`, a chain now goes one request at a time, and doubles that with each round of small replies. `test_a_pipeline_is_not_sent_again_for_each_large_reply` shows it.

**Cost.** Through a gateway, a write, script or transaction with a reply of over 128 KiB runs twice, and takes one more round trip. One client's such requests for one slot go one at a time. A pop from a list of over 128 KiB runs under the undo log.

**Tests.** `test_writes_with_large_replies_wait_for_their_reader_and_run_once` in `tests/cluster/test_gateway_large_replies.py`, and the fifth of the simulator's gateways that take a reply of a few bytes for large.
Two tests that piled up replies with many small transactions now use large ones.
