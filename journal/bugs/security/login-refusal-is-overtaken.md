# A request that was refused for an unconfirmed login could be overtaken

A model found it by reading.

**How it showed.** A node that could not confirm its users refused `SPUBLISH` with `TRYAGAIN`. Once it could, it ran the next one of the same pipeline, so a retry changed their order.

**Cause.** That refusal was made before admission, which is where the others are passed on to later requests for the slot.

**Fix.** It is now passed on too. It costs nothing.

**Test.** `test_a_message_that_is_refused_for_its_login_is_not_overtaken` in `tests/cluster/test_revocation.py` failed without the fix.
