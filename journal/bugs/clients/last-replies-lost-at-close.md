# A node lost the last replies of a client that was still sending

A model found it by reading, while it fixed the same fault in the gateway.

**How it showed.** A slow reader sent `GET` of 400 KB and `QUIT`, and went on sending. It got a reset in the middle of the value.

**Cause.** The node closed the socket a second after it had handed the last byte to its kernel. Further input then reset the connection, with what the client had not yet taken.

**Fix.** The node now shares the gateway's rule, `net::Linger`: it closes a second after the peer has acknowledged everything, or once the peer has taken nothing for 10 s.

**Cost.** A closing client that does not read keeps its seat for 10 s, not 1 s.

**Test.** `test_a_slow_reader_that_is_still_sending_gets_its_last_replies` in `tests/cluster/test_connections.py` failed without the fix, with both kinds of I/O.
