# A following backup of a standby vouched for writes that it lacked

**How it showed.** A model tester swapped the roles under a running backup, and cut the regions apart. `restore --until` gave 1 of 1,000 acknowledged keys. A time inside a first copy gave a part of the keys.

**Cause.** A feed's times are those at which its own cluster took the changes.

**Fix.** The backup has each slot's role at each time, in its library slot. The restore refuses a partly copied slot, and a named time at any slot that was no source's. `--force` takes what the standby had, so that those files stay of use. An exact time would need the source's times in the standby's stream.

**Tests.** `test_a_time_at_a_standby_is_not_passed_off_as_exact`.
