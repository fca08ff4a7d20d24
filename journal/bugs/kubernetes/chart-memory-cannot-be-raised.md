# A release's memory could not be raised

**Found by** a model tester.

**How it showed.** After the claims were enlarged, the chart refused more memory, and Kubernetes refused a larger `nodes.disk`.

**Cause.** The manual's steps left the StatefulSet's template at the old size.

**Fix.** The manual and the chart's error give the missing step, which replaces the StatefulSet and keeps its pods. The tester's idea was to keep the old template through `lookup`. It was not taken, because pods that are added later would get the small disk with the large memory. So the tester's script, which lacks the step, still gets a refusal.

**Test.** `test_disks_and_memory_grow_as_the_manual_says`, in `make kubernetes-test`.
