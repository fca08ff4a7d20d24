# A gateway said that a withdrawn repeat under `ONCE` did not run

**Found by** a model tester, in a record of clients' requests. Release 0.3.0 has the bug too.

**How it showed.** A charge under `ONCE` was acknowledged. Its repeat went through a gateway, and two primaries in a row were killed while they had it. The gateway answered `ERR The command did not run`.

**Cause.** The gateway refuses a request that it has sent in two places. `Sender::give_up` knew that only a primary can say that a token is unused. `Sender::settle_as_not_run` did not.

**Fix.** Both use `doubt_repeat`, so the reply is `INDOUBT`, with the former error inside it.

**Cost.** A client that repeats every `INDOUBT` under `ONCE` now also repeats a request that may be what kills the primaries.

**Test.** `test_a_withdrawn_repeat_under_once_is_not_said_never_to_have_run`.
Its first form failed in 3 of 144 cases, in which the repeat was answered and not withdrawn. It now demands the first reply in that case, and sets the fault up again.
