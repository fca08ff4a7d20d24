# A recovery of lost voters made a live logger drop its log

A model tester found it. A site lost power just after a logger was named, and only the logger and the last replica returned. `recover` lost all 200 logged writes.

Their saved maps still had the record with three copies. The recovery gave that record a new epoch, which the logger took to mean that the shard was whole again. A tail is now dropped only under a record that the roll vouches for, and whose copies are live. After such a recovery, a copy also splices a tail of a later tenure than the record's.

`ItsTailOutlastsARecoveryOfVotersWhoseRecordsAreLost` shows it.
