# Another client's refusal answered a repeat

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** A transaction with a `ONCE` and a plain write was acknowledged through a gateway. Its shard then refused writes for 10 s, and the repeat got `NOREPLICAS`, which says that nothing ran. The node itself said `INDOUBT`.

**Cause.** A gateway answers a request that surely writes with the shard's last refusal, once that has lasted for `--hold-time`. A lone `ONCE` was exempt, and so was a transaction of nothing else, but not one with a plain write too.

**Fix.** `Request::surely_writes` is false for every request with a `ONCE`, so its node is always asked.

**Cost.** Such a transaction waits as a lone `ONCE` does. After a refused repeat, other clients may for a while get `TRYAGAIN` that quotes that refusal, in place of `NOREPLICAS`. Both say rightly that nothing ran.

**Test.** `test_a_refusal_that_another_client_got_does_not_answer_a_repeat` failed first.
