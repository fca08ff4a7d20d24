# `recover` gave the wrong reason in two cases

Model testers found both.

- The last block of a shard's only log was damaged, and `recover` blamed older folders. Both leave a log that is shorter than its seal says. A frayed end now tells them apart (`test_an_only_copy_whose_log_ends_badly_waits_for_an_operator`).
- An operator went back to a side with a node of 0.2.1, which answers nothing once it is barred. The refusal only asked for `--gone`. It now says to upgrade (`test_recover_goes_back_to_a_half_upgraded_side_or_says_to_upgrade`).
