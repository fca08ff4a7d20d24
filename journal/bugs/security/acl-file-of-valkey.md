# An ACL file that Valkey had saved was refused

**Found by** a model tester.

**How it showed.** A node stopped with a syntax error on a file from Valkey 9.1's `ACL SAVE`.

**Cause.** Valkey puts `alldbs` on every line.

**Fix.** `alldbs` and `skip-sanitize-payload` are accepted and change nothing, like `sanitize-payload`. A ban on a command that Quorate lacks, such as `-debug`, is still refused by name, since it cannot be told from a mistyped ban.

**Test.** `test_a_file_that_valkey_has_saved_is_read` in `tests/cluster/test_lasting_rights.py`.
