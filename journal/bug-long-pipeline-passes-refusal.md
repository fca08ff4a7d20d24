# A write ran behind a refused one in a long pipeline

**Found by** a model tester. In a pipeline of 45 KB, `RPUSH q first` got `OOM` and `RPUSH q second` ran, so the retry left `[second, first]`.

**Cause.** A refusal covers the input that has reached the machine, and that was taken to be the input in hand plus what the socket holds. It left out the buffers that io_uring had
filled but not handed over, and the part of a record that a TLS session held.

**Fix.** `Stream::unread` counts both. With TLS the count includes framing, so it reaches a little past the last request. That would refuse the start of the retry and let its rest run,
which is the same fault again. So a refusal also ends as soon as the connection has nothing left to read. That costs one `ioctl` for each read while a refusal is in force.

**Test.** `test_a_long_pipeline_keeps_its_order_through_a_refusal` failed before the fix with io_uring, with TLS and with both, and checks the retry too. The tester's script went from 5 of 5 pipelines to 0 of 5.
