# A gateway did not track a script's undeclared keys

**Found by** a model tester.

**How it showed.** A caching client ran a script that followed a pointer. The second key changed, and the cached result stayed.

**Cause.** The node told the link, but `Caches` had noted only the declared keys. A script with no key was not tracked at all.

**Fix.** `Caches::note_unseen_reads` notes the script's slot, or all slots, for as long as the client tracks.

**Test.** `test_every_read_of_a_script_or_transaction_is_tracked` in `tests/cluster/test_tracking.py`.

**Cost.** Such a client also hears of that slot's keys which its user's other clients have read.
