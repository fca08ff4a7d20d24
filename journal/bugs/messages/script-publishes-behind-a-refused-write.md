# A script announced a write that its node had refused

**Found by** a model tester.

**How it showed.** A `SET` got `MOVED` or `OOM`, and a script that publishes was pipelined behind it. The subscriber heard the script's message.

**Cause.** The check before a request looked only for `PUBLISH` and `SPUBLISH` themselves.

**Fix.** The handler that every message passes through now makes the check too. It stops the script, function or `ONCE`, which is rolled back and gets `TRYAGAIN`. The requests for its slot that had already arrived are refused too.
That refusal does not prolong the bar on messages, or a client that never pauses would be refused for good. A script that publishes nothing runs as before.

**Test.** `test_a_script_announces_no_refused_write`.
