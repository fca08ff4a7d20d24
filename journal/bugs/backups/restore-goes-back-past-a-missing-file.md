# A missing file moved a restore back in time

**How it showed.** One model tester read it in the code, and another showed it: with a file of changes missing, `restore --replace --yes` left 66 of 1,000 keys, and exited with 0.

**Cause.** A track ends before its first missing file, and the default time was the end of what was left.

**Fix.** The default time is refused if a share's newest file is damaged, or claims more than the files reach. `--until` still restores the earlier times. A lost newest file cannot be told from one that was never written.

**Tests.** `Moment.ALostFileDoesNotMoveTheLatestTimeBack`.
