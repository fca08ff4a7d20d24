# A pipeline overtook its refused flush

A model tester found it. After a resharding, an older connection pipelined `FLUSHALL`, 100 writes and a `PUBLISH`. The flush got `CLUSTERDOWN`, and the rest ran. The client repeated the flush, which deleted the 100 acknowledged keys.

## Cause

Each check had to record its own refusal, and the checks of coverage and migration did not. `PipelineOrder` also ignored any refusal with no slot.

## Fix

`Checks::judge` records every check's refusal. A request on data that has no key counts as one for every slot, in both directions: it holds back what follows it, and it does not overtake a refusal. Reads still pass an `OOM`.

The lead about scripts that declare no key was right, in both directions. `test_nothing_overtakes_a_refused_flush` and `test_requests_with_no_key_keep_their_order_through_a_refusal` show these.

A model tester then found that a transaction which is refused for its `PUBLISH` held nothing back. It now holds back its slot, as `test_nothing_overtakes_a_transaction_that_is_refused_for_its_message` shows. Another model tester found two more cases: a flush in such a transaction, and a `PUBLISH` behind a transaction whose write got `OOM` as it was queued. `test_refused_transactions.py` shows those.

Another lead saw requests run behind an `OOM` for the same key, in pipelines of several megabytes. By reading, that is the promise's limit: a refusal covers the input that had reached the machine when the first request was refused. If each refusal that follows from it covered more, a client that never pauses would be refused for good.

## Cost

A `FLUSHALL` that is pipelined behind an `OOM` now gets `OOM` too, as a `DEL` of that key does. By itself it runs.
