# Migrate wrote to the target after it had sent the clients there, and ignored nohup

A model tester found both.

**How they showed.** A client renewed fare holds at the target as soon as the tool said "Send the clients there now". The old holds then expired at the source, and the tool deleted about 20 of 200 renewed ones, and exited with 0.
Under `nohup`, a closed terminal still made the tool give up.

**Causes.** The shards' threads ran until the exit, and saving the fence on every server came in between. The handler for SIGHUP was installed whatever the signal's disposition had been.

**Fix.** The tool stops its threads and waits for them before it prints that line. A SIGHUP that was ignored stays ignored. The cost is the few milliseconds of that wait.

**Tests.** `test_nothing_reaches_the_target_once_the_clients_are_sent_there` and `test_a_hang_up_is_ignored_under_nohup` in `tests/migration/test_fence.py` failed without the fixes.
