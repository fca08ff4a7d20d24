# A migration ended with success while writes were missing

Model testers found these on running servers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Writes that `CLIENT PAUSE` had parked ran on the source after the cut-over. Deletions passed the check for quiet | The tool took 50 ms of silence in a stream for the end | The cut-over fences the source. With `--no-fence` it compares the source's own counts of commands that write |
| After `SENTINEL FAILOVER` or a partition, on either side, the last 1,000 keys were missing | Only the primary in use was asked, and it still called itself one | Every server that was ever heard of is asked, and there must be one primary for each shard. Sentinel's own messages name servers too. A target's replicas must have caught up |
| A target restarted, and the shards that had finished stayed missing | Their threads had ended | Every shard watches the target until the last is done, and a round follows the last inspection |
| After a cut, old values overwrote new ones, even after the tool had exited | The kernel went on sending for a closed connection | The tools' connections reset when they close |
| A source with `min-replicas-to-write 1` took writes with no replica; one that was shutting down paused for 10 s | It counted the feed as a replica | The feed hangs up while it would make a difference |
| A hash of 500,000 fields, one of which expires, was dumped at each change | Such hashes could not be replayed | Changed fields are read afresh. Other huge keys take turns at 2 MB a second |
| A source at `maxmemory` failed the migration with `OOM`; cold keys looked freshly used | Redis queues no command in `MULTI` when it is full; `DUMP` counts as a use | The key is read outside `MULTI`; `CLIENT NO-TOUCH`, which Redis 7.0 lacks |
| It said "Ready", and then failed once writes had stopped | The checks ran only at the end | They run every second. A failed cut-over lifts the fence and goes on following |
| `--compare` passed over other databases and the target's own libraries; a saturating `BITFIELD` differed | Missing checks; Valkey saturates otherwise | They are checked; `BITFIELD` is not replayed |

Most of this comes from an unlanded draft. The checks of the target, the reset and the count of commands are new.

## The fence

A long `CLIENT PAUSE` only parks writes, a cluster refuses `REPLICAOF`, and taking rights from users leaves new users free. So the fence adds a million to
`min-replicas-to-write`, at replicas too, and `quorate unfence` needs no saved state. Quorate had no way to refuse writes, so the fix needs the setting `read-only`. It is checked
where a command runs, so that a gateway's repeat of an earlier write still gets its reply. Only Ctrl-C raises the fence, since a machine's signal must not take a service down.
At first SIGTERM raised it after 50 ms of silence, and a model tester fenced a live source that way. The same model tester found that `unfence` passed over a replica that was down; it now fails and names it.

## Costs, and what is left

- The source's user needs four more rights, at replicas too. The old side refuses writes until `quorate unfence`. A Quorate source must be upgraded first, or have `--no-fence`.
- A server with no writable configuration file loses the fence when it restarts. The tool says so.
- For up to 0.1 s after a replica's death, the source still counts the feed. The protocol has no way to follow without being counted.
- A reset does not recall bytes that a proxy already holds.
- Valkey does not replicate a consumer's re-reading of its pending entries, so their delivery counts can be lower at the target.

## Tests

Four of the model testers' scripts cannot pass as they are. Three send one SIGINT and wait for an exit, and one counts deletions that the fence refused. With Ctrl-C repeated, and only acknowledged deletions counted,
three of them passed. In the partition the tool went on waiting, and named the two primaries.

`test_fence.py`, `test_sound_target.py`, `test_sparing_the_source.py` and `test_cut_over.py` in `tests/migration/`. Those of the last that expect an exit with 1 now send SIGTERM,
since a Ctrl-C that cannot cut over goes on following.
