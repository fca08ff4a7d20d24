# A paused `quorate standby` replaced a newer standby

**Found by** a model tester.

**How it showed.** The run woke after the source had got another standby, and replaced that one unasked. Once that one was forced, both sides took writes.

**Cause.** `LEAD` did not name the peer that the tool had seen.

**Fix.** `LEAD` and `JOIN` name it, and the nodes refuse to replace another. The tool also looks again after its questions, before it changes any login.

**Test.** `test_a_late_yes_does_not_replace_a_newer_standby` and `PairingSteps.ALateLeadReplacesOnlyTheStandbyThatItsToolSaw`.
