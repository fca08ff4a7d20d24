# A snapshot counted past the beat of a silent keeper

A model tester found it. A shard's only copy was put back from a snapshot, ran while its keeper was away, and was restarted. The keeper answered within `restart-wait`, and the old value was served.

## Cause

A node beats once most voters have answered, and its next run compared only the counts.

## Fix

The seal lists the beat at which each of its last 64 runs began. A keeper's beat that another run counted exposes the folder, whatever its count. A keeper that is still awaited gets no beat, which would replace its evidence. The switch `F2_runs` loses a write.

The seal's state has one more field at its end, which 0.3.0 skips.
