# `quorate wait` took over 40 s after a disk had hung again and again

A model tester found it, and it is now traced but still open (`tests/known/bugs/hung_journal.py`).

Nothing hangs. The node has caught up, and is on probation. Status says that it `is not waited for until it keeps pace again`, but `quorate wait` says only that it is not in sync. In one run the node was dropped for its slow disk before the first hang, since the script keeps that disk's journal busy.

With that load paused during each wait, the node was back after about 1, 2 and 17 s, and then not within 40 s. Each relapse doubles its term up to 16 s, and lateness counts fourfold against it. The disk is a loop device on a loop device, and the machine was saturated, so the node may really have been late.
A shorter term would admit a disk that keeps stalling its shard, so the rule was left as it is.

That script shows the long wait only now and then. `tests/known/bugs/wait_does_not_name_a_slow_disk.py` always shows the missing reason, with a disk that stays slow.
