# A rule that began with `-h` printed the help and exited with 0

**Found by** a model tester.

**How it showed.** `quorate user ADDRESS trips -hdel` exited with 0, and the user kept `HDEL`.

**Cause.** The parser read the word as `-h` and three more flags, and a call for help outranks its errors.

**Fix.** Every subcommand prints its help only for exactly `-h` or `--help`, and otherwise exits with 2.

**Test.** `test_a_rule_is_not_taken_for_the_help_flag` in `tests/cluster/test_lasting_rights.py`.
