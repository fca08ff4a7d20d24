# A turning round could not be repeated once its backup was whole

**Found by** a model tester.

**How it showed.** The same command failed, since the folder was not empty.

**Cause.** The tool passed over only unfinished backups.

**Fix.** It passes over whole ones too.

**Test.** `test_turning_round_can_be_repeated_in_the_same_folder`.
