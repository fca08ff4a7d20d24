# A restore served half of its data, or deleted and then could not load

Model testers found these:

| Bug | How it showed |
| --- | --- |
| J12 | After a primary died in a restore, the shard said that keys were absent which both it and the backup had |
| 38 | Without `--replace` a restore stopped at a hand-over. It also announced keys that had expired long ago |
| tools-restore-wipes-then-cannot-load | With `max-request-size 1mb`, every run deleted all and then failed |
| restore-dies-of-idle-timeout | The same with `idle-timeout`, since a connection waited for the rest of a file |
| restore-ghost-write | A request of a run that had failed in a network cut was applied after the repeat had succeeded |

**Cause.** A restore was only a series of writes. The shard did not know that one was under way, and only a connection stood for it.

**Fix.** A restore is now part of the shard's data: a key of the library slot lists the slots and a token. Every later primary has it, and the gate refuses those slots to clients, expiry, eviction, backups and moves until the last
step removes it. So a restore simply goes on after a hand-over or on a new connection, and starts a shard again only after a request in doubt. Each step carries the token, and `BEGIN` takes none that is older than one it has taken.
Entries are sent in parts that fit the node's limit. The tool leaves out what has expired, and refuses to start during a resharding.

**Cost.** The slots answer `TRYAGAIN` during a restore, as do requests on their whole shard, and after one that stopped until it is run again. `DBSIZE` still answers, with the count so far. `quorate restore` needs nodes of this release.

**Tests.** In `tests/cluster/test_backup.py`, those with the `half_restored` fixture and the five after them. The old test of a hand-over demanded that a client could write to a half-restored shard, and that a restore without
`--replace` failed. It now demands the refusal, and that every restore ends with all data.

**What failed on the way.** A token that the tool chose fenced off late entries, but not a late `BEGIN`, which empties the slots. So the node issues tokens in order.
