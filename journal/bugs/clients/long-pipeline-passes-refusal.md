# A write ran behind a refused one in a long pipeline

**Found by** a model tester. In a pipeline of 45 KB, `RPUSH q first` got `OOM` and `RPUSH q second` ran, so the retry left `[second, first]`.

**Cause.** A refusal covers the input that has reached the machine, and that was taken to be the input in hand plus what the socket holds. It left out the buffers that io_uring had
filled but not handed over, and the part of a record that a TLS session held.

**Fix.** A connection's position, and the end of what has arrived, are both counted in bytes of the socket, wherever those are. A TLS session keeps the ends of the records that have not been consumed, 16 bytes each.

**What failed on the way.** The first fix added undecrypted bytes to a position in plain text, which reached past the last request, and ended the refusal when the connection ran dry. A second model tester kept it from running dry
with a `BLPOP`: the start of the retry was refused and its rest ran. `test_the_framing_of_tls_does_not_carry_a_refusal_into_the_retry` fails on that fix.

**Test.** `test_a_long_pipeline_keeps_its_order_through_a_refusal` failed before the fix with io_uring, with TLS and with both, and checks the retry too. The model tester's script went from 5 of 5 pipelines to 0 of 5.
