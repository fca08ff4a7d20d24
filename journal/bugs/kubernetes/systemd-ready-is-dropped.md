# systemd never heard that a node was ready

**Found by** a model tester.

**How it showed.** `READY=1` did not arrive if the manager's socket was full as the node started.

**Cause.** `EAGAIN` was ignored.

**Fix.** Unsent states wait in order, and `tick` sends them again.

**Test.** `test_systemd_hears_of_the_start_though_its_socket_was_full`.
