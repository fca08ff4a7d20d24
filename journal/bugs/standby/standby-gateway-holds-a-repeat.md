# A standby's gateway held a repeat under `ONCE` for its whole doubt time

**Found by** a model, by reading.

**How it showed.** A node answered `INDOUBT` at once, and the gateway only after `--doubt-time`.

**Cause.** The gateway took that answer for a doubt about its own send, and tried again.

**Fix.** It passes the answer on.

**Test.** `test_a_standbys_gateway_answers_a_repeat_at_once`.
