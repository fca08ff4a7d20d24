# A write in doubt undid that of its connection's next user

A model tester found both forms.

**How it showed.** A write got `INDOUBT`, and the connection logged in as another user and overwrote the key. The first write then arrived, and ran.
If the shard had not seen the first user's session yet, all of that user's clients at that gateway got `NOPERM` for five minutes.

**Cause.** The second user's write named [the fence](../clients/write-in-doubt-runs-late.md). A session belongs to one user, so the node passed over that fence, or gave the session to the second user.

**Fix.** At a change of user, the gateway cancels the connection's fences under the old login, and the new user's writes to those slots wait for that.
Letting the node take any user's fence would have been shorter, but it would let one user cancel another's writes.
The first fix missed `RESET`, which ends one login before the next begins. A model tester found that too.

**Cost.** Such a write waits up to 100 ms. If the old login no longer works, it gets `TRYAGAIN` and the connection is closed.

**Test.** `test_a_write_in_doubt_does_not_undo_that_of_the_connections_next_user` in `tests/cluster/test_gateway_late_writes.py`.
