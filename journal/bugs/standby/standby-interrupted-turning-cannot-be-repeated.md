# An interrupted turning round could not be repeated

A model tester found it. The repeated command refused its `--set-aside` folder as not empty.

## Cause

The first run had left part of a backup there.

## Fix

The next run uses a new folder inside that one. Deleting the part was rejected, since a paused run could still finish its manifest and turn the cluster round.

## Tests

See `test_turning_round_can_be_repeated_in_the_same_folder`.
