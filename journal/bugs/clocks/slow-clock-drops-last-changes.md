# A following backup with a slow clock dropped its last changes

**How it showed.** A model tester set the tool's clock back by 2 s. On SIGTERM it exited with 0, without the last 300 writes.

**Cause.** It compared its own clock with times that the primaries had given.

**Fix.** It asks the primaries for the time of its stop, and exits with 1 if it cannot save all before then. A user who may not run `INFO` gets the old behaviour and a warning, since 0.3.0 did not need that right. `restore --until '10 minutes ago'` had the same mistake, and now counts from the cluster's time.

**Tests.** `test_a_stop_saves_the_last_changes_though_the_tools_clock_is_slow`.
