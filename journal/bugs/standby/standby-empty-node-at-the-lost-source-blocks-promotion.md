# An empty node at the lost source blocked a forced promotion

A model tester found it. All of a source's nodes died, and one restarted with an empty folder. `quorate promote --source-gone` refused every time.

## Cause

The tool took a node that is in no cluster for a lasting mistake, like a wrong password.

## Fix

Of a node's refusals, only that of the login now keeps the tool from asking and forcing.

## Tests

See `test_a_node_that_has_lost_its_folder_does_not_bar_a_forced_promotion`.
