# A key that a listing showed gone came back

**Found by** two model testers (`commands-key-seen-gone-comes-back`, `history-key-seen-gone-comes-back`). After `KEYS` or `SCAN` had left out expired keys, a new primary whose
clock was 0.8 s behind served them again.

**Cause.** `KEYS`, `SCAN` and `RANDOMKEY` passed over an expired key without recording its deletion.

**Fix.** They delete such keys, as `GET` does, so the reply waits for the copies. `RANDOMKEY` does so only when it searches the whole shard, since no other answer of it says that a key is gone.
The cost is that a listing may now write, and send `expired` events sooner.

**Test.** `AnswersTest.AKeyThatAListingShowsGoneIsGoneOnEveryCopy`, which failed before the fix.
