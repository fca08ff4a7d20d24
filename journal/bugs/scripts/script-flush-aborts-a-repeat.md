# A script flush made a gateway say that a repeat had not run

**Found by** a model tester. No release has it, since it came with [an earlier fix](gateway-undoes-its-own-script-flush.md).

**How it showed.** A transaction with a `ONCE` and an `EVALSHA` was acknowledged. Its repeat was queued, another client sent `SCRIPT FLUSH`, and the `EXEC` got `EXECABORT`, which says that nothing ran.

**Cause.** The gateway refused that `EXEC` by itself, so no primary had looked for the token.

**Fix.** Such a transaction gets `INDOUBT` if it holds a `ONCE`. The gateway's other own answers to an `EXEC` were read too. Shedding and an earlier refusal already ask the shard about the token. A lost watch gives the null that a node gives. A malformed transaction or a missing right still gets `EXECABORT`, since an `INDOUBT` would be retried without end.

**Cost.** A first attempt gets that `INDOUBT` too.

**Test.** `test_a_flush_before_its_exec_does_not_say_that_a_repeat_never_ran` failed first.
