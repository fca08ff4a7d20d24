# A recovery brought an old role back

A model tester found it. A cluster was recovered from a replica that had died before a planned swap. A former source then served old values, and later stopped and never followed. A former standby became a standby again, so neither side took writes.

## Cause

The role is part of the data, and only a slot with no pairing at all was mended.

## Fix

Rules B11 and B12. A recovered shard serves nothing until the other side answers or an operator decides. It then takes again the promises and promotions that the answer shows. The model showed why it must take the promises too: otherwise a planned promotion that is about to end leaves two writers.

The first attempt looked only for a revival in the shard's record. A recovery of the voters makes none if the survivor's own old record lists it as in sync, so the cluster's id now counts as well.

The cost is that a recovered source whose standby is dead needs `quorate unpair` or a forced promotion, and both need enough copies to write. A shard that 0.3.0 recovered is treated so once, if it is upgraded by a restart of all its copies.

## Tests

See `test_a_copy_from_before_a_swap_does_not_bring_its_role_back`, and the stories and switches of B12.
