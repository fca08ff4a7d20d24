# Large replies delay a small write again

**Found by** the closing run of earlier bugs' scripts. It is open, and release 0.3.0 does not have it.

**How it shows.** Twenty clients of a gateway fetch ten values of 8 MB each. Another client's `INCR` then waited 1.26 to 1.38 s at worst in four runs, against 0.10 s in one run of 0.3.0.

**Cause.** It has not been traced.

**Test.** `tests/known/bugs/large_replies_delay_a_small_write.py`.
