# A restore that woke late wiped a finished one

**How it showed.** A model tester cut a `restore --replace` off, ran it again elsewhere, and wrote 1,000 keys. The first command returned, emptied the shard again and exited with 0.

**Cause.** After a request in doubt, the tool began again with a fresh token. A shard forgot a restore once it had ended, so it could not tell the late run from a new one. For the same reason, a repeated `END` took `NORESTORE` for success.

**Fix.** Rule M2. A run takes one number from each shard at its check, and the shard keeps the last claim of each slot in its data. One check at the top of `QUORATE IMPORT` covers every step.

| Option | Verdict |
| --- | --- |
| A repeated `BEGIN` names its earlier token | A run that is cut off before its first `BEGIN` at some shard has no token there |
| The primary remembers the claims | A failover forgets them (`BREAK_M2_LASTS`) |
| A claim ends with its restore | That is the bug (`DRAFT_M2_UNTIL_THE_END`) |

The model `claim` was written after the code. The simulator runs no tools, so it has no story of this.

**Cost.** One key in the library slot, a third element in the reply to `OPEN`, and the step `CLAIM`. A tool or primary of 0.3.0 is not fenced.

**Tests.** `test_a_restore_that_wakes_after_a_later_one_changes_nothing` and `test_a_claim_ends_only_earlier_runs_of_the_same_slots_and_outlasts_a_restart`. On 0.3.0 the first loses writes for `--match`, and for a whole restore gives the advice to run it again.
