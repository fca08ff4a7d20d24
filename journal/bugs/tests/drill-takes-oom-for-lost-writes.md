# A drill took `OOM` for lost writes

**Found by** a model.

**How it showed.** `quorate drill random --gateway --fault full-disk --overlap 3 --seed 2` reported lost writes, broken pipelines and failures of the gateway.

**Cause.** The drill did not read the cause in a gateway's `EXECABORT`, and so took a refused transaction for a finished one. It also expected reads to be refused behind `OOM`, and a gateway to wait before it gives `OOM`. Neither is promised.

**Fix.** It reads that cause. Behind `OOM`, it still requires writes to be refused. It excuses a gateway's `OOM` only if a direct client of that slot got one within 3 s.

**Test.** `test_full_disks_behind_a_gateway_break_no_promise`.

One later run of that test showed [a needless `OOM`](../storage/joining-copy-counts-as-a-full-disk.md).
