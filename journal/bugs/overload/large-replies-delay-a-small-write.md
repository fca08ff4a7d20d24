# Large replies delay a small write again

**Found by** the closing run of earlier bugs' scripts. It is open, and release 0.3.0 does not have it.

**How it shows.** Twenty clients of a gateway fetch ten values of 8 MB each. Another client's `INCR` then waited 1.26 to 1.38 s at worst in four runs, against 0.10 s in one run of 0.3.0.

**Cause.** A node writes a large reply before it answers `LARGE`. Since 5fde90df it frees that buffer each time, so each of the 200 refused reads takes fresh pages from the kernel.

**What was tried.** Keeping the buffer behind `LARGE` cut the wait from 2.3 and 2.6 s to 0.1 and 0.3 s, on a busy machine. That is not merged, since each gateway's link could then hold a large spare buffer, and 5fde90df keeps such memory from getting a node killed.

**Test.** `tests/known/bugs/large_replies_delay_a_small_write.py`.
