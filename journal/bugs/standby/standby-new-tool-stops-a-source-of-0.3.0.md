# A new `quorate standby` stopped a source of 0.3.0

**Found by** a model tester.

**How it showed.** The tool paired the source with a cluster of 0.3.0 that had been unpaired, promoted and emptied. The source stopped, and the empty cluster served.

**Cause.** A node of 0.3.0 takes that `JOIN` only as the end of its unpairing.

**Fix.** The tool refuses until that cluster's primaries are upgraded.

**Test.** `test_a_new_tool_does_not_stop_an_old_source_for_a_used_cluster`, with the earlier release.
