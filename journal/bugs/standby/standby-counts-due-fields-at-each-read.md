# A standby counted all due fields at each read

**Found by** a model tester.

**How it showed.** With 500,000 due fields and as many later ones, `HLEN` took 8 ms and `HRANDFIELD` 25 ms.

**Cause.** Each count walked the deadlines from both ends.

**Fix.** A hash keeps its last count, and walks only the deadlines since. Each of those reads then took under 1 ms.

**Test.** `LargeHash.CountsDueFieldsThroughChangesAndInBothDirectionsOfTime` checks the counts. No test checks their speed.

**Cost.** Each large hash takes 16 more bytes.
