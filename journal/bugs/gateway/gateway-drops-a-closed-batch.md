# A gateway dropped the rest of a closed client's batch

Bug: gateway-drops-a-closed-clients-batch. A model tester found it.

**How it showed.** Clients sent 1,000 writes and closed. Two batches in three stopped at about 800.

**Cause.** The first reply brought a reset. `net::Stream` then closed itself and freed the input that had waited for room.

**Fix.** A stream whose owner asks for it outlives a reset. It drops its output, delivers all input that had reached the machine, and then ends as after any close. Epoll, io_uring and the socket threads share that path.

**What remains.** Bytes that are still in the client's own kernel when the first reply arrives are thrown away there. No server can get them.

**Cost.** A client that is killed with a long pipeline still has that pipeline run, unless the rules for overload drop it.

**Test.** `test_a_batch_runs_whole_though_its_replies_meet_a_closed_socket` fails on 0.3.0 in all three ways of reading.
