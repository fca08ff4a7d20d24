# A source that restarted during a cut-over took writes again

A model tester found it with Valkey as the source.

**How it showed.** The source restarted after the fence was raised and before it was saved. `quorate migrate` exited with 0, and the source took writes that never reached the target.

**Cause.** The fence was saved only after the clients had been sent to the target, when a failure could no longer fail the cut-over. Nothing looked at the fence after raising it.

**Fix.** The fence is saved as soon as it is raised. After the last round, every server that was fenced must still be up and fenced, or the cut-over fails and the tool goes on following. Lifting the fence saves that too.

**Cost.** The source refuses writes for one `CONFIG REWRITE` longer before the clients may move. A server with no configuration file still loses its fence at a later restart, and the tool names it.

**Test.** `test_a_source_that_dies_before_its_fence_is_saved_fails_the_cut_over` in `tests/migration/test_fence.py` failed without the fix.
A first form of the test stopped the tool once the fence showed, and restarted the source then. It passed without the fix, because the restart fell before the last round.

**What failed on the way.** The early save brought a bug, which another model tester found: a source that was down as a failed cut-over lifted its fence came back fenced for good. The tool now remembers such servers, and lifts their fence at each inspection.
`test_a_fence_that_a_failed_cut_over_left_is_lifted_when_its_server_returns` failed without that.
