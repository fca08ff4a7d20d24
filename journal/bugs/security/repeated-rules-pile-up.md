# Repeating one `quorate user` command failed in the end

**Found by** a model tester.

**How it showed.** The 88th run of a command that changed nothing passed the 16 KiB of a stored user.

**Cause.** Each command rule was appended to the user's text.

**Fix.** The tool drops each rule that a later one for the same name outdoes. A first version had the nodes do that. A model tester then saw `quorate user` fail amid an upgrade, since the two releases stored different texts for one version. `test_two_releases_fail_over_to_each_other_and_exchange_full_copies` now repeats a rule too.

**Test.** `test_repeated_rules_do_not_pile_up` in `tests/cluster/test_lasting_rights.py`.
