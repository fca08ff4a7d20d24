# `restore --match` left no record in the history

**How it showed.** A model tester ran it, and found no event that named the user.

**Cause.** Only `BEGIN` and `END` recorded one.

**Fix.** A connection's first `KEYS` records one too. The record leaves out the pattern, since those who may read events need not be allowed to see the names of keys.

**Tests.** `test_a_restore_of_some_keys_is_in_the_history`.
