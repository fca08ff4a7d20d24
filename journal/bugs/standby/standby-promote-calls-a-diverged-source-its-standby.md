# A promotion called a diverged source its standby

A model tester found it. A planned promotion of a cluster that had been forced said that the old source was now its standby, but that side only stopped.

## Cause

The tool printed that line whether or not a hand-over was recorded.

## Fix

It now applies the test by which `quorate standby` decides to turn a side round, and gives that command.

## Tests

See `test_a_planned_promotion_says_if_the_other_side_will_not_follow`.
