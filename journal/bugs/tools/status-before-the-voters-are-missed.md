# Status and errors hid that the voters were gone

A model tester found both, as the rest of fault 24 and of J9.

**How they showed.** Just after most voters died, one `status` showed every shard as `ok`. And while the roll waited for a voter's folder, clients were told for good that their shard was "changing its primary".

**Cause.** With no majority nothing is declared FAIL, and a node called the voters first only if it had itself missed someone. The error went by the shard's record alone.

**Fix.** Every `STATUS` calls the voters first. The error says when the map shows too few of them.

**Cost.** A datagram to each voter and a round trip for each `STATUS`. Requests that overlap share a call.

**Tests.** `Status.TheFirstAnswerAfterTheVotersAreLostSaysSo` and `AdmissionTest.AnElectionThatCannotEndSaysWhy`.
