# A primary outlived an admission that the voters had forgotten

**Found by** writing a model that has the rules for eligible copies (S18, S19) together with those for a cold renewal (R3, R5). The simulator then lost an acknowledged write by the same steps.

**How it showed.** A lone primary proposed to admit a copy, and was cut off before it heard that this was chosen. The copy took over and acknowledged writes. Then the power failed, and the other voters started on older folders.
The old primary, which had run on, found its own record still the latest, with no replica to ask. It went on, and the newer writes were set aside.

**Cause.** R5 took a running primary to know every record of its own tenure, and so did `restore.pml`. A claim whose outcome it never learned is an exception, and the voters who could have told it had forgotten.

**Fix.** Such a primary ends its copy, so that the logs are compared. The joint model found no other hole, and fails if a lone primary with eligible copies goes on (`DRAFT_R5_ELIGIBLE`) or one of them takes over by S18 (`BREAK_S18_COLD`).

**Cost.** A shard whose admission is cut short by a cold renewal begins a new tenure, and waits for all its nodes.

**Tests.** `LoneCopy.DoesNotOutliveAnAdmissionThatOlderVotersHaveForgotten`, and `DRAFT_R5_ADMISSION` in `models/eligible.pml`.
