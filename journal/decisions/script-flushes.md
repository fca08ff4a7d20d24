# Marks for flushes of scripts

**Scripts:** each shard stores a mark of its flushes, and takes a gateway's copy of a script only if the copy is newer, so a gateway asks nothing before an `EVALSHA`.

## The problem

A gateway kept the bodies of `EVAL`, and sent an `EVALSHA` as an `EVAL` to a shard that might lack the script. It could not know whether another gateway had flushed the script, so it first asked shards whether any still had it. That took witnesses, a table of what each shard had said in which epoch, and tokens that kept copies and flushes apart. Seven bug files came of it, and two stayed open. A busy script outlived 3 of 200 flushes through another gateway, and a script that only a full shard had run got `NOSCRIPT` after that shard's failover. Each question also stopped the client's pipeline.

## Options

| Option | Verdict |
| --- | --- |
| Always send the text | A study measured 1.1 to 1.35 times the cost at 4 KB, and over twice the cost at 32 KB. It undoes every flush |
| Send each new script to all shards at once | A program that generates scripts would write to 180 shards for each |
| Each shard counts its own flushes | The model fails in 715 states (`DRAFT_K2_OWN_NUMBER`): a shard that is flushed again for slots that moved refuses newer scripts for good |
| One number, which a gateway's flush raises at all shards | This was the study's design, whose model passed in 846,000 states with one calling gateway and did not finish with two. It leaves out the flush that a cluster client sends to each primary. Some clients send that to replicas too, which pass it on, so the shards' counts drift apart. The study also let a higher label flush a shard, which would then have deleted loaded scripts |
| The cluster's time alone | Simple, and it covers both kinds of flush. But every flush would rest on clocks |
| The gateway remembers each shard's count as of the `EVAL` | Exact for both kinds, but each `EVAL` would have to ask every shard |
| A number for flushes through gateways, and a time for the others | Chosen |

`models/flushes.pml` passes in 94,000 states with one gateway and two moves, and in 520,000 with two gateways. It does not model the times.

## What was not obvious

- To carry the number with a move is not enough (`DRAFT_K2_MERGE`). A flush covers slots, so a shard can get flushed slots, give its own away, and never be flushed. A move therefore drops the scripts of the side with the lower number.
- I first meant the node to push the mark when an `EVAL` ran. A repeat after a failover gets its stored reply and runs nothing, so the script would have had no mark. The reply to `GATEWAY EXPECT` comes with every send, and counts only with the request's final reply.
- The node asks from inside the handler of `EVALSHA`, and undoes the request as it does for a reply that is too large. So `ONCE` and transactions need nothing of their own, and a call whose script is stored pays nothing.
- A script with no stamp first got the mark zero, as one from before every flush. But a flush below level 5 leaves a shard's mark at zero too, and a model tester saw flushed scripts run again after the upgrade. Such a script now has no mark. Its `EVALSHA` gets `NOSCRIPT` at a shard that lacks it, until a client sends it again.
- Any user can speak as a gateway, so a shard takes a body only from a user who could have stored it. The gateway's table by user could then go.
- Every call of a cold pipeline is refused, and each would have carried the body. A call that was sent before the body went on its link is now sent once more without it.

## Costs

An `EVAL` through a gateway has a `GATEWAY EXPECT` before it. A flush takes two passes. A gateway no longer fetches a body that it has dropped with `SCRIPT SHOW`, so it keeps at least 24 MiB in place of 8. A new gateway in front of a cluster at level 4 brings no script. Nodes still answer `GATEWAY STORED`, for gateways of 0.3.1.
