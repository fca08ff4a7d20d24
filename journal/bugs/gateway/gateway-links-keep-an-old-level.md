# A gateway's links kept the protocol level at which they began

A model tester found it.

**How it showed.** A gateway that had connected amid an upgrade went on telling a repeat under `ONCE` that it had not run.

**Cause.** A link named its level only in its greeting, and a shared link never ends.

**Fix.** A shared link sends `GATEWAY HELLO` again before its next request, once the gateway knows of a higher level. Closing idle links was rejected, since a busy link is never idle.

**Test.** `test_a_gateways_links_take_up_the_new_level`. It can show the bug only when `QUORATE_EARLIER` is 0.3.0, since higher levels do not differ here.
