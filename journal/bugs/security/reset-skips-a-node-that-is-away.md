# A reset brought a password back at a node that was away

**Found by** a model tester. Release 0.3.0 has it too.

**How it showed.** A node was frozen during `quorate reload` and `--reset`. When it came back, it took the removed password and refused the new one.

**Cause.** The guard of a reset skipped nodes that did not answer. Such a node goes back to its files as it last read them.

**Fix.** The guard needs an answer from every node. A deleted user is still not checked, and comes back with the passwords of each node's files.

**Test.** `test_a_reset_needs_the_files_of_every_node` in `tests/cluster/test_lasting_rights.py`.

**Cost.** A reset is refused while any node is down. Other changes of a user are not.
