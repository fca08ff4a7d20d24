# A gateway's `SCAN` walked into slots that were closed

A model tester found three forms.

| How it showed | The slots were |
| --- | --- |
| A restore exited with 0, and a large set that had expired was back, short of members and with no expiry | Withheld. The scan expired the half-loaded key, and later pieces made it anew |
| A scan ended with no error and 1,215 of 200,000 keys | Withheld by a restore that had stopped |
| A key that a whole listing lacked was found again after a resharding | Stopped for the move, so the scan's deletion never reached the target |

**Cause.** Only the cursor's slot passed the gate, and the page then ran on through the node's whole range.

**Fix.** A page ends before the first slot that is not open. The next request starts there, and waits or is refused like any other.

**Cost.** While some slot is closed, each page asks the gate about the slots before it.

**Test.** `test_a_gateways_scan_stops_before_the_slots_of_a_restore` in `tests/cluster/test_restore_guards.py` failed without the fix. The model tester's three scripts pass.
