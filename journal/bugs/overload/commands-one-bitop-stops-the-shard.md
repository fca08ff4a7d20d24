# One BITOP stopped its shard for a minute

**Found by** a model tester, with a `BITOP OR` that named a bitmap of 10 MB 100,000 times.

**Cause.** `bitop` never counted its work, so the limit of 7 s did not apply.

**Fix.** It spends steps for each operand, before it changes anything.

**Test.** `LittleRoom.ABitopOfManyOperandsIsStoppedInTime`.
