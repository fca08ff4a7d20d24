# `unfence` of 0.3.0 set the lag to 0

**Found by** a model tester.

**How it showed.** The tool of 0.3.0 lifted a newer fence, and `min-replicas-max-lag` went from 10 to 0.

**Cause.** A fence's mark was a random multiple of a million, and 0.3.0 reads any multiple above one as a lag of 0.

**Fix.** The number is that of 0.3.0 again. The mark has 64 bits, and is appended to `proc-title-template` in the same request.

**Cost.** A fenced server's title shows the mark, and `unfence` of 0.3.0 leaves it there.

**Test.** `test_the_fences_number_is_the_one_that_earlier_releases_undo`.
