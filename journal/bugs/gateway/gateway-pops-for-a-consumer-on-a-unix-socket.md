# A gateway popped for a consumer that had left its Unix socket

A model tester found it.

**How it showed.** A paused gateway popped a job that was pushed a second after a proxy had half-closed for its consumer.

**Cause.** The rule of 250 ms reads the age of the input from `TCP_INFO`, and a Unix socket gave an age of 0.

**Fix.** An unknown age counts as too old.

The 250 ms of local TCP clients remain. A client that half-closes and a proxy whose client has left look alike, so the only sound rule refuses both. That would undo `test_a_blocking_pop_that_need_not_wait_is_answered_after_a_half_close`, and it was not tried. `tests/known/bugs/gateway_pops_behind_a_local_proxy.py` shows the rest.

**Cost.** A client that half-closes a Unix socket behind a blocking pop is closed with no reply. The element stays.

**Test.** `test_nothing_is_taken_for_a_consumer_that_has_left_a_unix_socket`.
