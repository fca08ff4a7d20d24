# A gateway popped a job for a consumer that had closed less than 250 ms before

Bug: gateway-stalled-pops-a-job-for-a-closed-consumer. A model tester found it.

**How it showed.** Consumers sent `BLPOP` to a gateway that stalled for 180 ms, and closed. Ten jobs were pushed after that, and all were lost.

**Cause.** A close and a half-close send the same packet, and the gateway guessed by the time since the last data.

**Fix.** `os::peer_end` asks the kernel for the client's own socket, which shows whether the client still reads. Where the kernel does not have that socket, the gateway sends no pop once it has seen the close.
A shorter timer was rejected by reading: it would still lose jobs, and on a busy machine it would fail clients that half-close.

The first version trusted any socket that still read. A model tester then lost ten jobs of ten behind a local proxy, which passes a close on as a half-close (gateway-pops-for-a-consumer-that-left-behind-a-local-proxy). So the two rules of 0.3.0 hold as well: after a half-close, a pop runs only if no node has held it and data has passed in the last 250 ms.
`test_nothing_is_taken_for_a_consumer_whose_proxy_passes_its_close_on_as_a_half_close` shows that. Behind such a proxy, the 250 ms therefore remain for a pop that has not yet left the gateway.

**Cost.** A client in another network namespace that half-closes behind a blocking pop is closed with no reply, unless the pop had left first. The element stays in its list.

**Tests.** `test_a_stalled_gateway_takes_nothing_for_a_consumer_that_came_and_went` no longer waits 300 ms, and so fails on 0.3.0. The simulator's scenario now has stalls from 120 ms.
