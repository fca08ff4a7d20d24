# A gateway ended a wait with a null of its own, and ran what was behind it

Bugs: gateway-runs-what-a-closed-client-left-behind-its-wait, gateway-stop-answers-blocked-clients-with-nil and gateway-half-closed-xread-gets-nil. A model tester found them.

**How it showed.** Workers pipelined `BLPOP permits 0` and `LPOP jobs` and exited, and the gateway popped all ten jobs. On SIGTERM, blocked clients with no timeout got a null, and a `SET` behind a wait for a lock ran. After a half-close, `XREAD BLOCK` on a stream with entries gave a null.

**Cause.** At the end of a client's input the gateway closed the link of its wait, made up the null of a timeout, and read on. A write that had run was found by its stored reply, but a read has none.

**Fix.** The rule is that a gateway gives only a reply that a node gave, or an error that is true. The command now goes once more with a timeout of 1 ms. If that brings nothing, it gets no reply, and `Origin::Ending::cut_at` keeps everything behind it from being sent. Both ways to a send ask `Ending::forbids`.
A true null also cuts the client if the client had left before the gateway read it, since a node would have seen the close first.

**Cost.** A blocked `XREAD` client that closes costs one more dial and send. A blocked client of a stopping gateway sees a closed connection, as with Redis, where it saw a null. An error for it was rejected by reading: libraries connect again by themselves after a close, and pass an error on to the application.

**Tests.** `tests/cluster/test_gateway_endings.py` compares a gateway with a node on 100 generated conversations that block, stall, close and half-close, and has a test of SIGTERM. Both fail on 0.3.0. Two older tests expected the invented null, and now expect the close.
