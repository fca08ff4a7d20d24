# `restore --match` stopped halfway in an upgrade from 0.2.1

**How it showed.** A model tester saw it put back 102 of 200 keys, and fail with a syntax error.

**Cause.** It needs level 3, and nothing checked that.

**Fix.** The tool's check refuses it.

**Tests.** `test_a_half_upgraded_cluster_is_restored_whole_or_not_at_all`, under `make upgrade-test`.
