# A consumer that found nothing failed a watch

Bug: watch-fails-when-a-consumer-finds-nothing. A model tester found it.

**How it showed.** A producer watched a stream and appended in `MULTI`. An `XREADGROUP` that found nothing in between aborted 100 of 100 transactions, and none in Valkey.

**Cause.** The poll records the consumer's time as an effect, and any effect failed the key's watches.

**Fix.** The effect that sets a consumer fails no watch. Watches now hear of every effect, since a real change may follow a poll in the same entry. Changes of groups and pending entries still fail a watch, which programs may rely on.

**Cost.** While any key is watched, there is one look-up for each effect, where there was one for each key. That was not measured.

**Test.** `test_a_consumer_that_finds_nothing_fails_no_watch` in `tests/cluster/test_blocking.py`.
