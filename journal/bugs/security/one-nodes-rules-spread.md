# `quorate user` spread one node's temporary rules

**Found by** a model tester. `ACL SETUSER` gave a file's user every right and a second password at one node. A later `quorate user --add-password-file` made both last on every node, and said nothing. A node that had missed a reload brought back a removed password in the same way.

**Cause.** For a user that the cluster had not yet defined, the tool began with one node's `ACL LIST`.

**Fix.** The tool also asks every node that answers what its files say, by a trial of a reset, which 0.3.0 answers too. It refuses a change whose outcome differs between any of them.
To begin with the files alone was weighed and dropped: it would silently lift a ban that `ACL SETUSER` had made, or lock out a user who is in no file.

**Tests.** `test_what_one_node_was_told_of_a_user_does_not_spread`, `test_a_node_that_missed_a_reload_brings_back_no_password` and `test_whole_rules_replace_what_one_node_was_told_of_a_user`.

**Cost.** Such a change now needs `quorate reload` first, or whole rules that begin with `reset`. A user whom only `ACL SETUSER` made must be given its first lasting definition by another user.
