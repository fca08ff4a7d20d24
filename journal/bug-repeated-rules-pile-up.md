# Repeating one `quorate user` command failed in the end

**Found by** a model tester.

**How it showed.** The 88th run of a command that changed nothing passed the 16 KiB of a stored user.

**Cause.** Each command rule was appended to the user's text.

**Fix.** A rule removes the earlier one for the same name, all of whose commands it decides anew.

**Test.** `test_repeated_rules_do_not_pile_up` in `tests/cluster/test_lasting_rights.py`.
