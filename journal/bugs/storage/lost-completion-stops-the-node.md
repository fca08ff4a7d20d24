# A node stopped if the kernel had no memory for a completion

**Found by** a model that read io_uring_enter(2). It was never seen, since it takes a kernel that cannot allocate a few dozen bytes.

**Cause.** Each connection has a read in flight, and nothing tied their number to the size of the completion ring. A kernel that posts every arrival at once puts the excess on a list, and drops what it cannot allocate.
A short send would then pass for a whole one, so the node stopped.

**First fix.** The ring has 16,384 entries, where it had 2,048, so it cannot overflow below about 15,700 connections. 

**Cost.** The ring is 224 KiB larger. Recent kernels count it against the user's limit of locked memory, so with a limit of 8 MiB, nodes beyond about 25 would use epoll. That was not tried.

**What failed on the way.** The first fix read connections beyond the ring's room through epoll, so that no number could overflow it. But the two ways have no order between them.
A model tester closed a blocked consumer while the node was busy, and a later push on a newer connection was read first: the job was lost in 10 runs of 10. It was taken back.

Recovering from a drop was rejected. Closing every connection would do for sockets, but a direct write to the log cannot be cancelled, and its end would be unknown.

**The rest.** With 15,232 reads in flight, the loop cancels them all and reads through epoll for good. Writes stay in the ring, since at most 256 are in flight.
So the log's direct writes are untouched, which a full move to epoll would have had to wait for. The order of what arrives during the move is lost, so the loop polls all sockets for closes
and handles those first. That is the one order between connections that matters, as the failure above shows.

**Tests.** `Streams.NoNumberOfThemCanOverflowTheRing` sends on 1,000 streams while the number grows to 18,000, and asks the kernel how many requests wait.
`Streams.ACloseIsNotOvertakenWhileTheLoopLeavesIoUring` closes one stream just before a push on another, at every step. Neither makes the kernel run out of memory.
