# A logger's log was ignored after its primary restarted

A model tester found it. A lone primary restarted and took over, and lost its disk before its logger had linked again. The last replica returned, and `recover` dropped all 200 writes that the live logger had.

No copy spliced a tail from before the record's tenure. Now a copy that the record does not name does, if the tail goes beyond its own log. That gives it no right to lead, so it takes `recover`, which then loses nothing. A node of 0.3.0 makes no such splice, so amid an upgrade `recover` at a newer node waits until that copy has been upgraded or stopped.

`ItsTailIsSplicedThoughThePrimaryHasBegunAnotherTenure` shows it.
