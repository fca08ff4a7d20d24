# A standby aborted every transaction that watched an expired key

A model tester killed a source, and waited until a key expired at the standby. Each `WATCH` of that key was then followed by an aborted `EXEC`, so a client's retry loop never ended.

## Cause

At a source, `WATCH` deletes an expired key before the watch begins. A standby may not delete a key by itself, so each read there deletes the key and then puts the key back. `EXEC` therefore saw the key expire again, and took that expiry for a change.

## Fix

It would be wrong to ignore those deletions, since a transaction would then run although its key expired after the `WATCH`.

Each watch notes whether its key was already due and was put back. An expiry fails only the watches without that note. A gateway's watch keeps the note with the key's version. A hash whose fields are all due counts as an expired key.

The note is set only for a request that reads a standby's slot after `STALEREADS`, and a change of a slot's role fails all of its watches. So no watch at a source has the note, and an expiry there fails every watch, as before.

`StandbyWatchTest` in `tests/unit/commands/transaction_test.cpp` and `test_an_expiry_fails_only_the_watches_from_before_it` in `tests/cluster/test_standby_nodes.py` show the bug, at a node and through a gateway.

## Cost and what is left

Each watch takes 8 more bytes, and a key with two watchers now needs an allocation.
The source's own deletion of the expired key still fails the watch when that deletion arrives. The client's next try then succeeds.

**A second form.** A model tester found that `WATCH k k` through a gateway still aborted. The second name found the key gone, and listed it again as not due. The node now looks at each name once, and `test_an_expiry_fails_only_the_watches_from_before_it` names keys twice.
