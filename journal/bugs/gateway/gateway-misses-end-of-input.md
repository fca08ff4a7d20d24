# A gateway popped a job for a client that had gone

Bugs: suspects-dead-blocked-client-takes-a-job, and J14. Model testers found them.

**Cause.** With over 1 MiB behind a blocking command, a gateway or a node stopped reading, and so did not see the client close. On some kernels, io_uring misses the end of input on a Unix socket.

**Fix.** A blocked client is always read, within the limit on clients' memory. Watching for a hang-up would not do, since it cannot arrive behind a full receive buffer. With `--unix-socket`, `--io auto` means epoll.

The first fix read on during any blocking command, and a loader that pipelined `WAIT` grew the gateway to 2.4 GB. A gateway now reads on only once a wait for a key has lasted 100 ms.

**Cost.** A blocked client's pipeline waits in the gateway's memory. A gateway with a Unix socket makes more system calls.

**Tests.** In `tests/cluster/test_gateway_confirmations.py`. No kernel with the fault was at hand, so its test checks only that io_uring is not in use.
