# A node stopped if the kernel had no memory for a completion

**Found by** a model that read io_uring_enter(2). It was never seen, since it takes a kernel that cannot allocate a few dozen bytes.

**Cause.** Each connection has a read in flight, and nothing tied their number to the size of the completion ring. A kernel that posts every arrival at once puts the excess on a list, and drops what it cannot allocate.
A short send would then pass for a whole one, so the node stopped.

**Fix.** The ring cannot overflow any more. It has 4,096 entries, and reads at most 3,454 connections, which leaves room for all else that one call can post. Further connections are read through epoll, and still written through the ring.
A closed connection keeps its place until its read has ended.

Recovering from a drop was rejected. Closing every connection would do for sockets, but a direct write to the log cannot be cancelled, and its end would be unknown. A ring for `maxclients` would count against the user's limit of locked memory on recent kernels.

**Cost.** Each read of a connection beyond those takes a system call, as with `io epoll`. The ring is 32 KiB larger.

**Test.** `Streams.MoreThanTheRingHoldsAreServedAndCannotOverflowIt` asks the kernel how many requests wait, and fails without the limit. It does not make the kernel run out of memory.
