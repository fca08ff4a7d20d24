# A delayed request lifted a later run's fence

**Found by** a model tester.

**How it showed.** A migration's request to Valkey was held up until another run had cut over. The source then acknowledged a write that the target lacked.

**Cause.** The check of rights wrote back the values that it had read. Any request that lifts a fence could also arrive late, since Redis cannot change a setting on a condition.

**Fix.** The check sends an invalid value, which changes nothing. A run that has raised its fence closes the connections of every other run's fence, and then reads its fence again.

**Cost.** The source's user needs three rights of `CLIENT` for the second part. The rights that 0.3.0 named still do for a cut-over, which then says that it could cut no earlier run off. A delayed lifting could still pass there, [until a later fix](../security/fence-is-lifted-without-the-right-to-client.md).

**Test.** `test_a_request_that_arrives_late_lifts_no_later_fence`.
