# `STALEREADS` did not count behind a refused read

**Found by** a model tester.

**How it showed.** In the pipeline `KEYS`, `STALEREADS`, `GET`, a standby's node told the `GET` to send `STALEREADS`.

**Cause.** A request gets the refusal of an earlier one in its pipeline, so that it does not overtake.

**Fix.** That refusal no longer holds back a read that may be stale.

**Test.** `test_stalereads_counts_behind_a_refused_read_of_its_pipeline`.
