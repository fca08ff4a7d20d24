# A reset let any password in

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** The ACL file gave a user `nopass`, and `quorate user` gave it a password and rotated that. After `--reset`, the removed password worked, as did any other.

**Cause.** The guard of a reset read only the files' passwords.

**Fix.** The guard also refuses a `nopass` that the user lacks.

**Test.** `test_a_reset_does_not_let_any_password_in` in `tests/cluster/test_lasting_rights.py`.

**Cost.** An operator who means to open the user must give it the rule `nopass` before the reset.
