# A direct client's scans missed keys after a move, and failed for good after a hand-over

Bugs: suspects-scan-misses-a-moving-range and gateway-direct-scan-stuck-after-hand-over. Model testers found them.

**How they showed.** During a resharding, scans of every primary ended normally with keys missing. After a hand-over, a redis-py client that only scans got `TRYAGAIN` from the old primary for ever.

**Cause.** A command with no key can get no `MOVED`, so nothing told such a client that its map was old. A scan's later pages carry a check of the slots, but its first page has none.

**Fix.** A node notes when slots last left it, and each connection when its client can last have fetched the map. If the loss may be the later of the two, `KEYS`, a flush or a scan's first page gets `CLUSTERDOWN`,
after which clients fetch the map. The loss counts as 2 s later than it was, for the new owner to serve and the maps to follow. A replica now passes scans to its primary without `READONLY`, and a spare says `CLUSTERDOWN`.

**What failed.** `CLUSTERDOWN` from the replica cured redis-py 7.4, but not 4.3.4, which keeps a known node's role when it fetches the map. Hence the forwarding.

**What remains.** A node cannot see how old the map of a new connection is. So a client that scans the primaries in turn, and connects to each only then, can still miss a range that moved more than 2 s before.
Its requests are the same as those of a client with a new map.

A model tester later found that redis-rb and phpredis fetch no map after `CLUSTERDOWN`, and nor do ioredis and node-redis. With no other traffic, their second scan missed the moved keys: 34 of 50 came.

**Why that stays.** Take two clients, one with the old map and one with the new, which it fetched at another node. Each sends the source the same bytes, on a new connection or an old one, so both get the same answer.

| That answer | What follows |
| --- | --- |
| The source's own keys | The first client misses keys |
| An error | The second can never scan. This was tried for old connections. ioredis, node-redis, redis-rb and phpredis then failed every scan, and Glide, which had been right, hung |
| Also the keys of every range that has left | `KEYS` gives the second client each of them twice, so for `KEYS` no answer is right for both |

`SCAN` may repeat keys, so the last would do for it. That was not built. Each node would need its shard's whole history of slots and a way to read at other shards, and scans would repeat keys for good after a resharding.

**The last range of a shard.** The final run of the model tester's script showed the bug again, and so did 4 of 16 further runs, each with 19 of 2,000 keys missing. Maps name the target as soon as the source has given a range up,
about 10 ms before the target serves it. For other ranges the source's refusal hid that, but after its last range no map lists the source. So a shard now also refuses while it has a range staged.
`test_a_shard_lists_all_that_a_map_gives_it_while_ranges_arrive` shows it. A first test held the move by pausing a replica, which in 2 runs of 20 held it before the range was staged, so it was replaced.

**Cost.** Those commands fail at a target while a range is copied to it, also if that move has stalled. They fail at a source while its ranges leave, and once more on each older connection.

**Tests.** `tests/cluster/test_all_keys.py`, and `test_a_client_that_only_scans_gets_over_a_hand_over_and_a_resharding` in `tests/clients/test_scanning.py`. All failed without the fix. Both model testers' scripts pass.

## Listing the slots that have left

The third answer of the table above was built for 0.3.0, since a repeated key is safer than a missing one. [The rules](../../../docs/dev/serving-rules.md#direct-scans) describe it.

**The rule.** A node lists every slot for which some map may name it. The primaries of any past map then cover all slots together, so no time limit is needed.

**What was weighed.**

| Choice | Verdict |
| --- | --- |
| Skip the moved slots for a connection that has fetched the map at this node since | This was the first design, and it is unsound. A library may refresh its map on that connection while the application still walks an older list of primaries. It would also spare only one node of many |
| Record each range that has left | The set fragments without bound. A superset is always safe, so the record keeps all that the shard has had, with the smallest gaps filled until 64 ranges remain |
| Go by the shard's record alone | A retired shard has no record. Its primary answered `CLUSTERDOWN` as a spare, at which phpredis's `keys()` dies, or later answered for another shard. So a node also covers what it has led since it started |
| Keep that across restarts too | Every replaced node that later leads another shard would repeat a whole shard for good, in clusters that were never resharded. It was not built |
| Let a replica trust its own view | A replica that was paused through a shrink listed only its shard's old slots, in 3 runs of 3. Its primary now answers only if the replica covers what the shard does, and the cursor's check covers all of the scan's slots |
| Pass a flush on | The new owner would lose writes that came after its own flush. A flush keeps the refusal |

**Cost.** One shard with 500,000 keys was resharded to four, each with two replicas, on a busy machine. One Python client listed the 11,111 keys that match a pattern. Each cell gives the milliseconds of every run.

| Primaries asked | `scan-moved-slots` | Keys returned | `SCAN` | `KEYS` |
| --- | --- | --- | --- | --- |
| The only one, before | | 11,111 | 145, 181, 449 | 37, 41, 46 |
| All four | no | 11,111 | 283, 307, 307, 318, 395, 431 | 29, 34, 36, 37, 40, 43 |
| All four | yes | 19,443 | 618, 636, 683, 688, 708, 770 | 51, 56, 67, 71, 71, 77 |
| The first one alone | yes | 11,111 | 459, 551, 605 | 34, 40, 42 |

So a client with a new map pays about twice the time after that resharding, for good. A scan at one node also fails while a shard that took slots from it is down.

There is a third cost, which the project's own migration tests met. A program that lists a node's keys and then reads each at that same node gets `MOVED` for those that have left. That failure is loud, and the miss was silent.
Such a program can list inside `MULTI`, or its operator can set `scan-moved-slots no`.

**A bug in the first version.** `KEYS` fixed its slots when it was first offered. A stale replica was put off, caught up, and then passed its primary's check with its new slots while it asked for the old ones.
The test of the paused replica showed that in 4 runs of 20. The slots are now worked out at every offer, less those that are done.

**What remains.** A flush by an old map leaves the keys of shards that the map lacks. A node that has restarted and joined another shard answers for that shard, and cannot tell that a client takes it for its earlier one.

**Tests.** `tests/cluster/test_moved_scans.py`, and `test_clients_that_keep_their_first_map_list_every_key_after_reshardings` with six stock clients. The test of the paused replica failed without the primary's check, and the others failed on 0.2.1.

## Across a restart

A node that restarted and joined another shard still answered for that shard alone, so a scan by an older map missed keys in silence. It needs no resharding: two drains do it, and half of 1,500 keys were missing.

**Fix.** From protocol level 3, a node notes in its file `slots` every slot that it has led, and those of its present shard. A replica notes them too, since it may be promoted and die before it hears of that. Later runs cover those slots.

| Who asks | What it gets | Why |
| --- | --- | --- |
| `SCAN` | The earlier slots too | `SCAN` may repeat keys |
| `KEYS` at a replica, without `READONLY` | The earlier slots too | No client with a current map asks that |
| `KEYS` at a primary, or with `READONLY` | Not the earlier slots | A client with a current map sends the same bytes, and would get a whole shard twice, for good, in a cluster that was never resharded |
| Either, at a spare | `CLUSTERDOWN`, as before | The error is clear |

**Cost.** After a node has restarted and changed shards, a `SCAN` of all primaries lists its earlier shard twice if that node leads. To end that, delete the file while the node is stopped.

**What remains.** The third row, and a new node with an empty folder at an old node's address.

**Tests.** The two `test_a_node_that_restarts_and_...` in `tests/cluster/test_moved_scans.py`. Both missed keys without the fix.

## `KEYS` across a restart

A model tester showed the third row: redis-py got 752 of 1,500 keys, with no error. That row avoided repeats at the price of a silent miss, which is the worse of the two. So `KEYS` now covers the same slots as `SCAN`.

**Cost.** `KEYS` at all primaries lists such a node's earlier shard twice, and fails while that shard is down, as `SCAN` does.

**What remains.** A new node with an empty folder at an old node's address.

**Test.** `test_a_node_that_restarts_and_leads_another_shard_still_scans_its_old_slots`. It used to demand that `KEYS` repeats nothing, and now demands each node's exact list.
