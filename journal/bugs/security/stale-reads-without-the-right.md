# A user who may not send `STALEREADS` read a standby through a gateway

**Found by** a model tester.

**How it showed.** The user got `NOPERM` at a node, and the standby's value at a gateway.

**Cause.** A gateway answers `STALEREADS` itself, and names the mode in its link's greeting, which any user may send. A direct connection also kept the mode after it had lost the right.

**Fix.** A node checks the right whenever a request uses the mode. A gateway still answers `STALEREADS` itself with OK, as it does the other commands about a client's own connection. That is in the known issues.

**Test.** `test_each_stale_read_needs_the_right_to_stalereads` in `tests/cluster/test_lasting_rights.py`.
