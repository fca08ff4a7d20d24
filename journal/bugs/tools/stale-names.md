# A name's answer was trusted at any age

**How it showed.** Of 60 nodes with names, 40 restarted at new addresses. A later loss of the other 20 stopped writes for 9.3 s. And nine nodes whose names lagged 30 s behind their restarts were declared FAIL 195 times.

**Cause.** An answer was renewed only when it was used, ten names a second, and the datagram that used it went to the old address. Nothing tied an answer to the run that it was for, and a node was never addressed where it was heard.

**Fix.** [The design](../../../docs/dev/design-detection.md#names) has the rules. The same runs then gave 0.3 s and three declarations, which were not traced. Each ran once.

**Options that were not built.** Renewing every name on a timer costs the name service nodes times nodes queries. Sending everything to the address that was heard would make a node ready, and a primary, while clients still cannot find it.

**Cost.** Each restart costs every other node one look-up at once, and up to one a second for two minutes. Behind address translation, a datagram to a named node that has not been heard for a second goes twice.

**Tests.** Both of `tests/cluster/test_names.py` failed without the fix.
