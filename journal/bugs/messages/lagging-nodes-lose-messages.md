# A planned change lost messages when a node lagged

Load tests on a saturated machine had lost single messages in reshardings and hand-overs, with their subscribers left open. A model found these causes by reading, and tests show them on running nodes.
Whether they explain those losses is not known.

| How it showed | Cause | Rule now |
| --- | --- | --- |
| A node's link from its hub stalled for a moment during a hand-over | A hub confirms a message after 250 ms without that node's receipt. The next hub's messages came first, and the late one passed for a repeat | A node remembers which numbers it skipped when it changed links. One of those from a former hub closes its channel's subscribers |
| The same, for over 3 s | The node closed that link with the message still in it | It probes a former hub at once and after 1.5 s. It closes the lane's subscribers if an echo is owed when it leaves, or overdue when the link breaks |
| A publisher's node heard of a new hub over 3 s late | The former hub confirmed messages that nobody listened for | From 2.5 s on, it has the new hub close their subscribers |
| A resharding removed a shard, whose primary had unconfirmed messages | It was out of sync, so it passed for a failed primary, which tells of none | To lose a shard that has no slots left counts as a hand-over |
| A model tester lost a message at about one SIGTERM of a primary in four | Nodes stopped listening at a former hub as soon as it was out of sync, while others still sent there | They stop early only at a hub that has failed |
| A hub confirmed a message without a lagging node's receipt, and then died. A model tester showed it | Nobody kept the message, or knew that a node lacked it | The hub's echo says that it was partial. The sender then tells the next hub of each such channel's last number, and a node that is short of it closes those subscribers |

The first version probed only after 1.5 s and ignored a link that broke. Its test then failed now and then, when the kernel ended the link first.

A model tester then found subscribers closed in an upgrade, since a hub of 0.2.0 echoes no probe and so passed for stalled. That rule now needs protocol level 2.

**Not a bug.** `Broadcaster::admit` drops a message that was held for 100 ms if its node has stepped down since. A hand-over cannot reach that rule, because the primary yields only once every round is committed, and its messages leave with those rounds.
`test_a_message_that_is_held_as_a_hand_over_begins_arrives` passes before and after these changes.

**Left as it is.** A message can still be lost in silence when its primary fails, or when a hub and its publisher's node are cut off together.
To close subscribers at each such failure would close those of every busy channel.

**Cost.** More subscribers are closed, some of which missed nothing: all of a lane's at a node whose former hub stalls from 1.5 to 3 s after a change, and those of a channel whose message is late at a former hub.

**Tests.** `tests/cluster/test_hub_changes.py`. The model tester's script lost none in 14 stops of a primary and 12 of a rack.
