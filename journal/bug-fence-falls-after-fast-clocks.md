# `FENCE` fell at a recovery, after hosts had once booted with fast clocks

A model tester found it, in a fix that had not been released. A cold renewal with a silent spare took its epochs from clocks that were an hour fast. A recovery at that spare, with every clock right, then gave lower epochs.

Sound folders of a cluster that has never lost its roll now use the clock less one day, which covers any time zone. `SealedFolders.EpochsOfARestartWithASilentNodeLeaveRoomForAFastClock` shows it.
It costs nothing. If most clocks are over a day fast at such a restart, a recovery that hears of none of those epochs can still give lower ones.
