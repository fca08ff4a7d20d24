# A busy shard said that it could not confirm that it leads

**Found by** a model tester, whose 120 gateways got `TRYAGAIN` from a busy shard in one run of nine.

**How it showed.** Ten direct clients that each send one script of 0.55 s got the same error.

**Cause.** After a long turn, a primary confirms a round before it runs more, and its clients wait at the gate meanwhile. They got through one at a time, but each one's `hold-time` ran from its first wait. So those at the back of a moving line were refused.
That this was also the cause with 120 gateways is inferred: a saturated machine stretches their scripts of 0.1 s into such turns.

**A fix that was taken back.** A request's `hold-time` starts again whenever a request that has waited at least as long gets through. Those are finitely many, so a wait for a stopped range still ends.

That ended the errors, but a request could then be held for longer than the promised `hold-time`, also for a slot that was really stopped. So the bug is open. A fix must keep the line of a busy shard out of the gate.

**Test.** The expected failure `busy_shard_cannot_confirm_that_it_leads`.
