# A reset brought back a password that an earlier change had removed

**Found by** a model tester.

**How it showed.** A user of the ACL file had its password rotated by `quorate user`, lost one command, and was reset. The removed password worked again, and the new one did not.

**Cause.** The guard went by the stored user's list of removals, which covers only its last change. It also missed `resetpass`, and read only the first node's files.

**Fix.** The guard needs no history now. A reset is refused if the files of any node that answers have a password that the user lacks. To keep every removal instead would have filled the stored value after about 120 rotations, and would have missed those that 0.3.0 made.

A deleted user still comes back with the passwords of the files, since that is what its reset asks for.

**Test.** `test_a_reset_does_not_bring_back_a_removed_password` in `tests/cluster/test_lasting_rights.py`.

**Cost.** A new password that nodes read from their files at a restart must be added with `quorate user` before a reset.
