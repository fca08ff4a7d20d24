# A former standby kept a restarted source waiting

**Found by** a model tester.

**How it showed.** A run that gave the source another standby was killed before the logins. After a restart, the source never served.

**Cause.** It asked the former standby about the new one, and took those answers for signs of life.

**Fix.** Once another cluster has taken the contact's password, what it says counts as silence.

**Test.** `test_a_former_standby_keeps_no_restarted_source_waiting`.
