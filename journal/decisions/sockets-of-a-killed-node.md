# Closing a killed node's sockets before its memory is freed

**Failure detection and failover:** Leave the freeing of memory to a second process.

## Problem

A crash is noticed fast because the dead node's connections close and its ports refuse. But Linux frees an exiting
process's memory before it closes its descriptors. With a 200 MB heap, a failover after `kill -9` took 75-130 ms, of
which the election was 7 ms. At 2 GB the sockets closed after half a second. At 17 GB every crash would look like
silence, and cost the whole node timeout.

## Options

Time from `kill -9` until a client's connection closes, with 2 GB of data. Single runs on a busy machine; the
differences are far larger than the noise.

| Option | epoll | io_uring |
| --- | --- | --- |
| Nothing | 456 ms, 552 ms | |
| Huge pages, so that there are fewer to free | 32 ms | |
| A second process in the same address space | 2.8 ms, 1.8 ms | 402 ms |
| The same, unmapping the ring first | | 6.5 ms, 10.8 ms |
| For scale: an empty node | 2.2 ms, 4.2 ms | 10-15 ms |

Huge pages only divide the delay, depend on the machine's settings, and hurt the tail
([io_uring and epoll](io-uring-and-epoll.md)). A thread with a descriptor table of its own was considered. It fails
whenever that thread is the last to exit, and would not close clients' sockets.

## Choice

Once a node holds 32 MB it calls `clone(CLONE_VM)`. The child closes every descriptor but a pipe, and waits for that to
close. The dying node is then not the last user of its memory, so it goes straight on to its sockets, and the child does
the freeing afterwards.

That stopped working under io_uring, which showed only because both were measured. Each pending read holds its
socket, the ring holds the reads, and the ring's mapping holds the ring, so the sockets again lasted as long as the
heap. The child now unmaps the ring before it exits.

## What it does not cover

The out-of-memory killer, and a signal to the whole control group, kill both processes together. Whichever exits last
frees the memory, and if that is the node, peers fall back on the timeout. The child also shows in `ps` with the node's
size, which misled two of the project's own scripts.
