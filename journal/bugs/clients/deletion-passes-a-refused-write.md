# A deletion passed a refused write at a gateway

**Found by** a model tester, who attacked [an earlier fix](../gateway/promotion-splits-a-gateways-pipeline.md). That fix had made it far more likely: 4 to 57 items of 100, against 0 or 1 in release 0.3.0.

**How it showed.** A client moved items inside one slot, with `SET` of the new name and then `DEL` of the old, in a pipeline at a standby's gateway. During a promotion the `SET`s were refused and the `DEL`s ran, so items were under neither name.

**Cause.** A gateway let a deletion of another key pass any refusal, though the manual allows that only behind `OOM`.

**Fix.** A write passes a refusal only if that refusal is for lack of room.

**Test.** `test_a_deletion_does_not_pass_a_write_that_a_standby_refused` failed first.
