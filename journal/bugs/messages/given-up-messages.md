# A node gave messages up in silence

A load test lost one message in 150 planned hand-overs on a saturated machine, with its subscriber left open. That run was not traced. Reading gave the two causes below, and tests show both.

**Cause.** A primary that stepped down forgot every message that its hub had not confirmed. A node also forgot one after 5 s, or when its lane was full, and told nobody.

**Fix.** After a hand-over, messages that bear [a turn](overtaken-messages.md) are kept, since they cannot change a publisher's order. For any other that it gives up, a node keeps the channel's name until the hub confirms the message.
If the lane gets a new link first, it sends a notice that closes the channel's subscribers.

A primary that has failed still tells of none. Most of what it holds has arrived, so each pause would close the subscribers of every busy channel.

**Tests.** `test_a_hand_over_drops_no_message_in_silence` and `test_a_message_that_waits_too_long_for_its_hub_closes_its_subscribers`.

A model tester found that the first version closed subscribers at each SIGTERM. The stopping node was its own hub, and closed that link before it had asked for a receipt. It now asks as it steps down, and keeps the link until the lane switches.

The load also lost a message in 2 of about 180 reshardings. A witness at two other nodes missed one of them too. By reading, a node dropped a message while its hub's slot had no owner in its map, and it now goes on using the former hub. That window was not shown in a test.

A resent message's age could also be negative, and wrapped round, so that subscribers were spared it as older than themselves. That may explain those losses too. A model tester's quick hand-overs lost messages in 3 runs of 9 before it was mended, and in none of 12 after.

Each change of a lane's hub also put off its switch by 500 ms. After 3 s of quick changes, messages still went to a hub at which nobody listened. The switch now comes within 1.5 s of the first change.
A load of repeated reshardings lost messages in 2 runs of 30 before this, and in none of 30 after. `test_no_message_is_lost_while_its_hub_changes_again_and_again` fails without it.
