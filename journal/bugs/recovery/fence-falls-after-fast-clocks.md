# `FENCE` fell at a recovery, after hosts had once booted with fast clocks

A model tester found it, in a fix that had not been released. A cold renewal with a silent spare took its epochs from clocks that were an hour fast. A recovery at that spare, with every clock right, then gave lower epochs.

Sound folders of a cluster that has never lost its roll now use the clock less one day, which covers any time zone. `SealedFolders.EpochsOfARestartWithASilentNodeLeaveRoomForAFastClock` shows it.
It costs nothing. If most clocks are over a day fast at such a restart, a recovery that hears of none of those epochs can still give lower ones.

## Clocks that are days fast

A model tester showed the rest with clocks that were two days fast. Another showed that the day's lag itself lowered epochs, with right clocks, after moved folders and one restart.

**Cause.** Cold renewals and recoveries drew on one range of numbers.

**Fix.** Until its first recovery of a lost roll, a cluster follows a slow clock whose numbers end below the first that a recovery can take. The lag is gone. `ColdNumbers.TheFirstRecoveryPassesRestartsThatItMissedWhateverTheirClocksSaid` shows it.

**Cost.** It needs level 4. Folders from before a recovery stay below that recovery's epochs, as any side that a recovery left out should.

**What remained until [the nodes counted the time](../../decisions/epochs-by-time-that-has-surely-passed.md).** A second recovery can still give lower epochs than a restart with fast clocks that it missed. That restart must pass all earlier ones that its folders may have forgotten, so its number must grow with the clock.
A new range for each recovery would not do, since two sides count their recoveries apart, and the later recovery must prevail. So both must follow the one clock, and the recovery cannot know that it was once fast.
