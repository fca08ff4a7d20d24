# A gateway popped a job for a client that had gone

Bugs: the gateway's half of suspects-dead-blocked-client-takes-a-job, and J14. Model testers found them.

**Cause.** With over 1 MiB behind a blocking command, the gateway stopped reading, and so did not see the client close. On some kernels, io_uring misses the end of input on a Unix socket.

**Fix.** A blocked client is always read, within `--memory`. Watching for a hang-up would not do, since it cannot arrive behind a full receive buffer. With `--unix-socket`, `--io auto` means epoll.

**Cost.** A blocked client's pipeline waits in the gateway's memory. A gateway with a Unix socket makes more system calls.

**Tests.** The last two of `tests/cluster/test_gateway_confirmations.py`. No kernel with the fault was at hand, so the second checks only that io_uring is not in use.
