# A node popped for a consumer that had closed before its pop was read

A model tester found it.

**How it showed.** While a node was paused, a consumer sent `BLPOP` and closed, and a job was pushed 400 ms later. The node read the push first, and the job was lost.

**Cause.** `Dispatcher::run` asked the kernel about a consumer only once it had read the end of its input.

**Fix.** It asks before every blocking pop outside a transaction.

**Cost.** Each blocking pop takes one more `poll`. A client on another machine that half-closes behind a blocking pop can be closed with no reply, as at a gateway. The element stays.

**Test.** `test_a_node_takes_nothing_for_a_consumer_that_closed_before_its_pop_was_read`.
