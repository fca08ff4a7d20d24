# Rotating the nodes' password gave `default` its rights back

**Found by** a model tester.

**How it showed.** `default` had been denied `FLUSHALL`. After the manual's three steps of a rotation, which all exited with 0, it could flush again.

**Cause.** The manual's last step was `--reset`, which drops the shared rules together with the old password.

**Fix.** The manual ends the rotation with `--remove-password-file`. For scripts that follow the old steps, a reset of `default` is refused if it would both remove a password and change a right. A first idea was to refuse every reset that widens a right, unless a new `--force` is given. That would have broken the plain use of `--reset`, whose purpose is to do so.

**Test.** `test_rotating_the_nodes_password_changes_no_right` in `tests/cluster/test_lasting_rights.py`.

**Cost.** The old steps now fail at their end where `default` has shared rules.
