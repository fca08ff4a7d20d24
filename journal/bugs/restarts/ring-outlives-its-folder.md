# A ring kept values after its folder was deleted

**Found by** a model tester (J43), who killed a node and deleted its folder. The ring, with up to 4 MiB of recent values and mode 0600, stayed in `/dev/shm`.

**Cause.** A record that had been synced was only marked as free, and lay in the ring until later ones overwrote it.

**Fix.** The ring is zeroed as far as the log is synced. A killed node's ring so holds only what had not reached its disk, which is 200 ms of writes at most on a healthy one. The cost is one more pass over each byte of the log.

**Test.** `StoreTest.ARingKeepsNoRecordThatIsSynced`. The model tester's script now finds no value.

**Still open.** The ring's file stays, with those last writes. Only another node could remove it, and to that node it looks the same as the ring of a killed container that uses the same path, or of a folder that is
being moved. Such a ring may hold the only copy of acknowledged writes, and removing others' rings has lost writes before: see [sharing-a-machine](../../decisions/sharing-a-machine.md).

No test of the folder can tell those cases apart. A move to another disk is a copy and a deletion, so until the copy is started, every inode, handle and mount looks as it does after a deletion alone. A key in the folder would make a stray ring unreadable,
but the log is written to disk straight from the ring, and the last release could not read such a ring after a step back.

**Such rings no longer stop a node.** Each kept its 4 MiB, so in a `/dev/shm` of 64 MB the sixteenth node could not start. A node that finds no room now punches holes where dead runs' rings hold only zeros, which changes no byte that anyone reads.
`test_the_rings_of_deleted_folders_leave_room_and_that_of_a_moved_one_stays_whole` fails without that. It also has both histories: one of its nine dead rings belongs to a folder that was moved, and is needed.
