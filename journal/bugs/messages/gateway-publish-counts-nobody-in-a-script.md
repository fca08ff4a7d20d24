# Through a gateway, a script's `PUBLISH` counts nobody

**Found by** a model tester.

**How it showed.** `PUBLISH` in a script, or beside a key in a transaction, gave 0 for 19 of 30 channels that had a subscriber.

**Cause.** A node counts only its own subscribers. The gateway added the hub's count of the others only to a `PUBLISH` that came alone.

**Fix, for transactions.** The gateway asks each channel's hub beside the `EXEC`, and adds the answers to the elements of the reply.

**Cost.** Such a transaction takes one more request for each channel, and its reply waits up to 1 s for a silent hub. It then succeeds with [too low a count](gateway-publish-counts-too-few.md).

**Scripts stay open.** A script can branch on the count or store it, so the gateway cannot mend the reply. The node needs the count while the script runs. `ONCE` stays open too, since its repeat must give the stored reply. These ways were weighed, and none was built:

| Way | Objection |
| --- | --- |
| Refuse `PUBLISH` in a gateway's script | Programs that publish there and ignore the count would stop working |
| Undo the script, ask the hub, and run the script again | A healthy shard's writes would wait for another shard, on a link that all the gateway's clients share |
| The gateway sends the counts with the script | A script may compute its channel |
| Hubs copy their counts to every primary | Each subscription costs a frame and memory at every shard, and it needs a new frame |

No way is exact while the script's shard is cut off from a new subscriber's node: the script or the `SUBSCRIBE` would have to wait, and the manual promises that both go on. In a healthy cluster the last way could work, and is the one to try.

**Tests.** `test_a_publish_in_a_transaction_counts_the_subscribers_of_all_shards` fails without the fix, and `test_a_transaction_that_publishes_succeeds_beside_a_silent_hub` bounds its cost. For scripts, `tests/known/bugs/gateway_publish_counts_nobody_in_a_transaction_or_script.py` shows the bug.

**Later.** `ONCE` now counts by [one log and its roster](../../decisions/one-log-for-messages.md). A script cannot wait for the hub, so [the manual](../../../docs/messages.md) states what it counts, and `test_a_script_counts_the_subscribers_of_its_own_node` has replaced the script.
