# A node cut a half-closed batch at a pop that needed no wait

**Found by** a model tester. It came with [an earlier fix](node-pops-for-a-close-that-it-has-not-read.md), and was in no release.

**How it showed.** A client on another machine sent `RPUSH`, `BLMOVE` and `SET`, and closed its sending side. The node ran only the first.

**Cause.** TCP does not tell that client from one that has left, so the node ran no pop for either.

**Fix.** The harm lies only in an element that came after the close. The kernel says when a connection's last data arrived, and `Supplies` notes when each key was last added to.
The pop is now cut only if another client supplied its key after that arrival. `XREADGROUP` without `BLOCK` always runs.
The rule also covers a local proxy that passes a close on as a half-close, for which a stalled node used to pop.

**Cost.** The table takes 256 KB, and a write that may add to a list, sorted set or stream reads the clock once more. Keys that share a place in the table, or a change of the shard's record, can still cut such a batch at a node that is over 10 ms late.
A job that is pushed within about 10 ms of the close may be taken, like one whose reply is on its way.

**Tests.** `tests/cluster/test_half_closed_pops.py`.

**What failed.** The first version dated only the write that created a key. A model tester gave a stalled node one old job, ten consumers that had left and nine later jobs, and all nine were lost.
`test_one_old_job_does_not_let_it_take_later_ones` shows that.

**Still open.** A node that is over 10 ms late cuts the batch if another client has pushed meanwhile, even where an older element would have served. To tell those apart, it would need a date for each element.
