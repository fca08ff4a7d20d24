# A power cut made a seal doubt its own folder

A model tester found it, with slow syncs of folders. The power failed as the log moved on to a new file, all three intact folders were called copies, and the shard stayed down.

The seal demanded the last segment that it had seen, whose name was renamed but not yet synced. It now demands only the one before, whose name was synced before a later one began. A log that is shorter than the node had synced is still doubted by its length.

`APowerCutMayTakeTheNameOfTheLastSegmentButNoOther` shows it.
