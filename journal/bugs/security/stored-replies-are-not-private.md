# One user could read and forge another's stored replies

A model tester worked out a gateway's session ids from the id in its metrics. As a user with no rights, it then repeated another user's tag and got that user's reply,
and stored a reply under the next tag, so that a `SET` was answered OK without running. Another such user made each copy hold 300 MiB of stored errors, and filled `maxclients`.

**Cause.** Sessions had no owner, their ids came from a reversible generator, and rights limited no resource.

**Fix.** Ids come from the kernel. A session's first write records its user in the stream, as a reply under a sequence number that no request has, which release 0.2.0 keeps and
passes on. Any other user gets `NOPERM`. A user who may run no command gets a 256th of the table, and loses a connection when a full node needs the seat.
Hashing the user's name into the id would have needed no record, but a write could then run twice across a failover between releases.

**Cost.** One more effect for each session. A user with any right can still fill `maxclients`.

**Tests.** The first in `tests/cluster/test_revocation.py`, and `test_a_user_without_rights_holds_little_memory_and_keeps_no_one_out` in `test_guards.py`.
