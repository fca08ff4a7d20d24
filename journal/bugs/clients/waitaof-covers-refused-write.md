# WAITAOF confirmed a write that had been refused

**Found by** a model tester. With replies off, a write was redirected or refused for memory. A pipeline of `GET` and `WAITAOF 1 2 0` then answered `[1, 2]`.

**Cause.** Whether a client's writes are in doubt is not known while it has a reply held. `WAIT` waited for that, but `WAITAOF` took "not known" for "no doubt".

**Fix.** It waits as `WAIT` does. Its reply could not have left before the held one anyway, so there is no cost.

**Test.** `test_waitaof_behind_a_held_reply_does_not_confirm_a_refused_write` failed before the fix for both refusals. The model tester's script went from 10 of 10 wrong to 0 of 10.
