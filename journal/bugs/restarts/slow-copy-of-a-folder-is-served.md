# A slow `rsync` of a running folder, put back in place, was served

A model tester found it. `rsync` lists a folder first, so a slow copy has a seal without that seal's own trace. Only that trace was examined, and a missing one proved nothing.

The last trace that is present is now examined. The next save made it anew, so a copy gives it a time from before its birth. A missing trace still raises no doubt, since a power cut can take it.
`SealFileTest.ExposesASlowCopyThatLacksItsOwnTrace` shows it. There is no cost.
