# `quorate drill` reported lost writes where a node had refused a connection

**Found by** a model tester, when 30,000 connections met at one heir.

**How it showed.** `drill observe` said that 11 acknowledged writes were missing. The cluster had lost none.

**Cause.** The drill told refusals by an error's first word. `ERR max number of clients reached` thus counted as the reply of a request that had run.

**Fix.** That error is a refusal, so the checker now requires that its request had no effect. It costs nothing.

**Test.** `test_a_connection_that_finds_no_seat_loses_no_write` failed without the fix. The model tester's script passes.
