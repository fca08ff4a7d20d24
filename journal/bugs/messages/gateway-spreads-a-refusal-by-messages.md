# A transaction of messages spread a refusal to healthy shards

A model tester found it.

**How it showed.** Behind a `GET` for a dead shard and `MULTI`, `PUBLISH`, `EXEC`, every request for the healthy shards was refused.

**Cause.** An earlier fix took each transaction with no key that goes as a write for one that may change any key.

**Fix.** `Command::spans_slots` leaves out a transaction that has no command which writes.

**Test.** `test_a_transaction_of_messages_does_not_spread_a_refusal_to_other_shards`.
