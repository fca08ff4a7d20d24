# A logger's backup lacked jobs that nobody had popped

A model tester found it. Under a logger, 50 jobs were pushed and 50 older ones were popped. The restored backup of that log had an empty list.

**Cause.** A list's effects go by position, and the backup has none of the older elements. So the pops removed the new ones. `LSET` and `LINSERT` went wrong in the same way.

**Fix.** `PartialLists` rewrites the effects as they are saved. A pop takes only elements that the log is sure to have pushed at that end. A removal is left out, and an inserted or replacing element is appended. A list that the log made is left as it is.

**Tests.** `PartialLists.KeepEveryAddedElementThatTheRealListHas`, and `test_a_logger_that_returns_after_a_recovery_saves_its_log_as_a_backup`, which now pops an older element.

**Cost.** The log does not say how long the list was, so the backup may keep elements that had been popped.
