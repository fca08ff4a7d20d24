# `restore --match` overfilled a shard

**How it showed.** A model tester cut values short and filled the room. The restore passed its plan, stopped after 4,184 of 6,000 keys, and left the shard full.

**Cause.** The plan took each overwritten key to be as large as its saved version.

**Fix.** The survey asks `MEMORY USAGE` of each key that matches.

**Tests.** `test_values_that_were_cut_short_are_not_put_back_without_room`.
