# A drill took `OOM` for lost writes

**Found by** a model.

**How it showed.** `quorate drill random --gateway --fault full-disk --overlap 3 --seed 2` reported lost writes, broken pipelines and failures of the gateway.

**Cause.** The drill did not read the cause in a gateway's `EXECABORT`, and so took a refused transaction for a finished one. It also expected reads to be refused behind `OOM`, and a gateway to wait before it gives `OOM`. Neither is promised.

**Fix.** It reads that cause. Behind `OOM`, it still requires writes to be refused. It excuses a gateway's `OOM` only if a direct client of that slot got one within 3 s.

**Test.** `test_full_disks_behind_a_gateway_break_no_promise`.

**What stays.** In one later run, a gateway's clients got `OOM` 12 ms after a take-over, and 125 ms after the two full disks had been given room. No direct client got one. The refusal may have rested on an old report of room, but it has not been traced. The test counts that one outcome as an expected failure.
