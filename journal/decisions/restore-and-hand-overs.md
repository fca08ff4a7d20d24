# A restore starts a shard again after a hand-over

**Tools and operations:** Send whole keys, so that they can be sent again.

## The problem

The independent check ran `quorate restore --replace` soon after a failure. The rebalancer then handed a shard over, and the old primary answered `READONLY`. The restore stopped with the
old keys deleted and the new ones half loaded, although no node had failed. People restore just when the rebalancer is likely to run. With a hand-over 0 to 0.5 s into a restore of 50 MB, 5 tries of 7 failed.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Send the refused entries to the new primary, and go on | Wrong. A backup is a snapshot followed by changes, so a key can arrive with a deadline that has passed, and a later entry lifts it. A primary expires nothing while it is being imported into, but its heir does not know of the import, and could delete that key unnoticed |
| Keep the rebalancer from acting during a restore | It leaves hand-overs that an operator, a drain or a sick machine causes |
| Empty the shard's slots and load them again | Chosen. The other shards go on, and only the files that hold those slots are read again |

Thinking through the first option showed an older gap. If a shard was handed over and back between two requests, the restore noticed nothing, though another node had led it
meanwhile. The rebalancer has been seen to do that within 65 ms. So a node now refuses an import on a connection that began importing in another tenure.

The same 7 tries then passed, and so did 20 restores of three shards into two, through 42 hand-overs.

## What still stops it

Without `--replace`, nobody has agreed to a deletion, and clients may have written to those slots, so the restore stops at a hand-over.
It also stops when a connection fails: a request may then still be on its way, and could be applied after the slots have been emptied again.
