# Why three tests had errors at 2,000 requests a second

The tests of a rack's restart, of a gateway's replacement and of a failover with socket threads had been changed to a closed loop, after errors whose cause was not proved.

A model ran the first two at the old rate under ThreadSanitizer, ten at once on four cores, and kept the loads' logs. All 24 runs failed. One left no report, and was not traced. In the other 23, every error was a timeout, and none lost a write or gave a wrong answer.
Two logs were read in full. In both, the cluster served a fraction of the rate from the first second on: about 130 requests a second through a gateway, and about 500 directly. Latency rose by most of a second each second until it met the timeout.
The gateway's slow log had no request over 0.7 s, so the rest of the 4 s was spent in the load's own queue. The cause of these failures is therefore a lack of processor time. The logs of the first 11 failures were not kept, so their cause is still only likely.

Each of the three tests now also runs at the old rate, with the old assertions. That form is marked slow, so it runs in the plain build, and the closed loop runs in every build.
