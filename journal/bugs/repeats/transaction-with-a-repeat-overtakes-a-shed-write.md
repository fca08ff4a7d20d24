# A transaction with a repeat overtook a shed write

**Found by** a model tester.

**How it showed.** A node shed a `SET`. The transaction behind it held a repeat under `ONCE`, a `GET` and a `PUBLISH`, and ran. 604 messages announced keys that were never set.

**Cause.** A node never sheds a repeat, and took the whole transaction for one. The same rule for a gateway's requests had been mended alone.

**Fix.** Both now ask `Need::only_repeats`.

**Cost.** Such a transaction gets `INDOUBT` when it is shed, since its `ONCE` has run before.

**Test.** `test_a_transaction_with_a_repeat_announces_no_shed_write`.
