# A forced promotion changed a slot's function

**Found by** a model tester.

**How it showed.** Two slots ran different versions of a function at the source, and both ran the later one after the promotion.

**Cause.** A shard of the standby had one library for the slots of several source shards.

**Fix.** A table of variants keeps the displaced code for its slots, and `FCALL` reads it. The table goes with moves at the standby, and to a later standby. A first version also guessed the code of a slot that moves at the source. That was needless, since the feed sends such a slot its new shard's library.

**Test.** `test_standby_functions.py`.

**Cost.** The library slot has a new kind of key, which 0.3.0 ignores. `FCALL` makes two more lookups, and decodes the table while there is one.
