# A node removed another's ring, and let its own pile up

**Found by** model testers, as two bugs.

- A node that was started on a copy of a killed node's folder removed the original's ring. With `ack-after memory` the original then lost its last 127 to 269 acknowledged writes.
  The copy's log names that ring, and removal asked only whether its run was dead.
- Each kill during loading left a ring, and 15 of them filled a `/dev/shm` of 64 MB, so that the node could not start. Earlier rings went only once a run had found a role.

**Fix.** A node removes no ring that has another folder's path. Before it makes its own, it removes those of its dead runs that no segment names and that synced nothing, since such a run has acknowledged nothing.
The cost is that a killed node's ring stays behind if its folder is moved.

**Tests.** `StoreTest.ACopyOfAFolderLeavesTheOriginalsRingAlone` and `StoreTest.RunsThatDieWhileLoadingLeaveOneRingBetweenThem`. Both model testers' scripts now pass.
