# A standby aborts each transaction that watches an expired key

**Found by** a model. It is open.

**How it showed.** With the source gone, `WATCH` of a key that had already expired made every `EXEC` give nil.

**Cause.** Each lookup deletes the key and is rolled back, and each such deletion counts as a change.

**Attempt.** No code was tried. Ignoring those deletions would let a transaction run although its key expired after the `WATCH`. Each watch must note whether its key was due, and so must a gateway's versions.

**Test.** The expected failure `standby_aborts_a_watch_of_an_expired_key`.
