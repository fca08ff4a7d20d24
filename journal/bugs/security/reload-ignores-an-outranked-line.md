# `reload` reported success for a line that no longer applied

**Found by** a model tester, by reading.

**How it showed.** Once `quorate user` had rotated the password of an ACL file's user, a right or password that was taken out of the file stayed in force, and `reload` exited with 0.

**Cause.** A shared user outranks the file as a whole, and nothing compared the two.

**Fix.** `LiveConfig::check_users` refuses a file in which such a user's rights or passwords have changed to anything but what is in force. `ACL LOAD` takes the same path. A model tester found two more cases in that fix. A changed password file is now refused too if `default` would not accept it, and so is a `--reset` that would bring back the password that the last change removed. A node that restarts has no earlier text to compare with, so it still says nothing.

**Test.** `test_a_reload_fails_if_a_changed_line_is_outranked` in `tests/cluster/test_lasting_rights.py`.

**Cost.** Such a line holds up the whole reload until the operator has settled it.
