# The supervisor never restarted a node that froze just after its start

**Found by** `test_supervisor_restarts_a_frozen_node_after_the_password_has_changed`, which failed once under each sanitizer. The node was frozen 0.15 s after its start, before the supervisor's first ping.

**Cause.** `quorate up --supervise` took a node that had never answered for one that was still starting, however long that lasted. The test tried to wait for the first ping, but another client's `NOAUTH` could end that wait.

**Fix.** A node counts as started once its port takes a connection. With TLS that still needs a handshake, so there a node that freezes in its first half second is missed.

**Test.** The same test no longer waits for a ping. Without the fix it did not end in 4 runs of 4 under ThreadSanitizer, but passed 9 of 9 on the plain build, whose node listens before the first ping. With the fix it passed 20 of 20.
