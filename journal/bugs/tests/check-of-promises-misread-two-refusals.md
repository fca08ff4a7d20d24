# The check of promises misread two refusals

**Found by** a run of `tests/audit/promises.py` for 0.3.1, in which four of eleven scenarios failed. A model tester that wrote neither the product nor the first mend traced each failure. The product did what the manual says.

## A gateway seemed to give up early

**How it showed.** In `dark`, `loggers` and `crashes`, a `ONCE` got `INDOUBT It may have run before under ONCE. This attempt got: TRYAGAIN` before `--doubt-time`, twice within 0.3 s.

**Cause.** The judge took each `INDOUBT` for a write in flight. Since [no refusal denies a repeat](../repeats/repeat-is-called-not-run.md), a `ONCE` gets its `TRYAGAIN` inside an `INDOUBT`.
Once one request has waited in vain, [later requests are refused at once](../../../docs/dev/serving-rules.md#waiting-at-a-gateway), which explains the quick replies.
With a killed shard, both 0.3.0 and 0.3.1 refused the first `ONCE` after about 2.5 s and the next four within 10 ms, just as they refused plain writes. None of those writes ran.

**Fix.** The client knows that its token is new, so it records the inner `TRYAGAIN`. The judges are those of 0.3.0: the refusal may not come early, and the write must be absent.

**A first mend was looser.** It taught the gateway's judge the new words, but left the outcome unknown, so a refused write that had run would have passed. It also marked some plain writes as sent under `ONCE`.

**Test.** `test_only_the_refusal_of_a_first_once_is_taken_out_of_its_doubt`.

## A subscriber seemed to be deaf

**Cause.** A swap of roles closed the subscriber, which came back while its cluster was a standby. Its subscriptions [got `STANDBY`](../standby/standby-accepts-a-subscriber-that-hears-nothing.md), and it ignored those errors. A run that printed them showed that.

**Fix.** The subscriber connects again after `STANDBY`. It must still hear every kind of message at the end.

## A shard stalled in `loggers`

That run lacked `restart-without-silent`. `blackout_while_logging` leaves two dead copies dark, and by default [a shard waits for those](../../../docs/durability.md#after-a-power-cut). Without the setting, the stall came again in that episode, and ended when the copies were started.

## Result

On b0256b19, all eleven scenarios held with `--jobs 2 --seed 1`, with the machines' disk images in memory (`TMPDIR=/dev/shm`).
An earlier run had its images on a busy machine's disk, and was stopped after seven scenarios. In it, the syncs of `crashes` and `zones` stalled at the same moment, for 35 s in `crashes`, and both scenarios failed. The cluster of `crashes` took writes again within 3 s of the stall's end.

On f98520c5, ten scenarios held with `--seed 2`. In `threads`, the episode `mayhem` killed two primaries of one shard within 0.5 s, and a gateway [withdrew](../../../docs/gateway.md#what-it-promises) one write of a pipeline with `ERR`, as it does with a script or transaction. That write was on no disk.
The judges know of no withdrawal, so they reported it. They are unchanged, since a strict rule would need a record of which primaries died while they had the request.
