# A ring outlives its deleted folder (open)

A model tester killed a node and deleted its folder. The ring, with up to 4 MiB of recent values and mode 0600, stayed in `/dev/shm`.

No fix was made. Only another node could remove it, and to that node it looks the same as the ring of a killed container that uses the same path, or of a folder that is
being moved. Such a ring may hold the only copy of acknowledged writes, and removing others' rings has lost writes before: see [sharing-a-machine](sharing-a-machine.md).

`tests/known/bugs/ring_outlives_its_folder.py` shows it.
