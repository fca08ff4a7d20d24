# A paused `quorate standby` took a newer pair's logins

**Found by** a model tester.

**How it showed.** The run woke after the source had got another standby, and replaced the source's contact. Both sides took writes once that standby was forced. Reading showed the same for a later run with the same standby, for the removal of old passwords, and for the deletion in `quorate unpair`.

**Cause.** The tool looked and then wrote, and each write outranked whatever the nodes had.

**Fix.** Rule B15. A run takes its place in the order when it adds its passwords, and looks at the pair only afterwards. Each later write carries that place, or depends on it. A contact for each side was considered, and would not have ordered two runs for one pair.

**Test.** `test_standby_late_runs.py` pauses the tools before each kind of request. The rule has no model.

**Cost.** A contact has one more field, which counts from level 4. Of two runs at once for one pair, either may fail and ask to be run again.
