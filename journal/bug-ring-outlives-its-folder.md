# A ring kept values after its folder was deleted

**Found by** a model tester (J43), who killed a node and deleted its folder. The ring, with up to 4 MiB of recent values and mode 0600, stayed in `/dev/shm`.

**Cause.** A record that had been synced was only marked as free, and lay in the ring until later ones overwrote it.

**Fix.** The ring is zeroed as far as the log is synced. A killed node's ring so holds only what had not reached its disk, which is 200 ms of writes at most on a healthy one. The cost is one more pass over each byte of the log.

**Test.** `StoreTest.ARingKeepsNoRecordThatIsSynced`. The tester's script now finds no value.

**Still open.** The ring's file stays, with those last writes. Only another node could remove it, and to that node it looks the same as the ring of a killed container that uses the same path, or of a folder that is
being moved. Such a ring may hold the only copy of acknowledged writes, and removing others' rings has lost writes before: see [sharing-a-machine](sharing-a-machine.md).
