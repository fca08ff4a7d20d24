# A hung ext4 journal stopped the data thread

**Found by** a model tester (J34), who kept a node's journal busy and hung its disk. `PING` then waited for the whole hang, in 4 hangs of 21.

**Cause.** io_uring tries a write on the thread that submits it. ext4 updates the file's time there, which waits for the journal.

**Fix.** The write is marked `IOSQE_ASYNC`, so that one of the kernel's own threads starts it.

**Cost.** Each sync wakes that thread, which gives back much of what [syncing-without-a-thread](../../decisions/syncing-without-a-thread.md) gained. That was not measured again.

**Tests.** `test_the_data_thread_starts_no_write_itself` fails without the flag. With the model tester's script, which needs root, the longest `PING` in 60 hangs took 0.01 s; without the fix the fourth hang took 2.07 s.
