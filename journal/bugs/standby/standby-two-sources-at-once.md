# Two sources for one standby left a source that never stopped

**Found by** a model tester.

**How it showed.** A paused run woke after its standby had joined another source. It replaced the standby's logins, and failed only then.

**Cause.** The check before the logins looked only at the source.

**Fix.** It looks at both sides.

**Test.** `test_a_late_pairing_leaves_a_standby_to_its_later_source`.
