# A `BCAST` cache missed a change while its user could not read the key

**Found by** a model tester.

**How it showed.** A client cached a key, lost the right to read it, and got that right back. The key had changed meanwhile, and the client was not told. At a node, `AUTH` as another user did the same.

**Cause.** `Tracker::send` left out unreadable keys in silence.

**Fix.** After any change of users or of its login, the first such key gives the client a null. A first attempt also moved a gateway's client to its new user's broadcast, which was needless: a gateway refuses that login.

**Test.** `test_a_broadcast_covers_a_key_that_its_client_may_no_longer_read` in `tests/cluster/test_tracking.py`.

**Cost.** A change to any user can empty each restricted `BCAST` client's cache once.
