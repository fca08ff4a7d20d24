# A gathered reply passes a gateway's memory

**Found by** a model tester. It is open. For a transaction it came with 8a603763, which made `PUBLISH` count all subscribers there. That fix stays, since it mended a wrong answer in plain use.

**How it shows.** With `--memory 400`, a transaction that reads 120 MiB and publishes takes a gateway to 507 MiB, against 259 MiB without the `PUBLISH`. An `MGET` of two slots reaches 503 MiB.

**Cause,** by reading. A reply of several parts is copied into its part, into the whole and into the socket's buffer, beside the link's own copy. No fix was tried.

**Test.** `tests/known/bugs/gateway_passes_its_memory_for_a_transaction_that_publishes.py`.
