# A promotion split a pipeline at a gateway

**Found by** a model tester.

**How it showed.** A client sent 100 writes for one key in one packet, while its gateway's standby was being promoted. The first writes got `STANDBY` and the rest ran, so a retry put the list out of order. A node refuses the whole batch.

**Cause.** A gateway held back the requests behind a refusal only if the refusal was worth retrying at once, which `STANDBY` is not.

**Fix.** Any `STANDBY` holds back the writes for its slot that had already arrived, also when it is quoted in the `INDOUBT` of a repeat. Reads go on, since a client with `STALEREADS` is owed them.

**Cost.** The rest of such a batch gets `STANDBY` from a cluster that has just become the source.

**Tests.** `test_a_promotion_does_not_split_a_pipeline_at_a_gateway` failed first. `test_a_standbys_gateway_answers_stale_reads_behind_a_refusal` guards the reads.
