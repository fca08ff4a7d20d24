# A following backup stopped for good after its password was rotated

**Found by** a model tester.

**How it showed.** After the manual's rotation of the password, the next hand-over stopped `backup --follow`. It neither saved nor exited.

**Cause.** `client::Access` read its files once, which suited short tools.

**Fix.** `client::Credentials` holds the password and the TLS context privately, and looks at the files each time that it is asked. Every tool connects through it. A file that cannot be used leaves the last good contents, and a pipe is read once.

**Test.** `test_a_following_backup_takes_up_a_new_password` in `tests/cluster/test_rotations_under_tools.py`.

**Cost.** A tool looks at its files for each new connection.
