# A gateway trusted a node that lagged behind its hub

The gateway's simulator found this once a model tester had made it check for gaps, in about one seed of a hundred.

**How it showed.** One of a subscriber's two links broke and was replaced. The other link's node was behind its hub, and failed before it had brought the messages of that gap. The subscriber stayed open.

**Cause.** The new link counted as whole once the old one had answered any question, which shows only that the link itself has no backlog.
Also, what a new link had brought was delivered after that link had gone, and so passed messages that only the old one had.

**Fix.** `GATEWAY HEARD` has a node exchange a probe with its hubs. A new link is whole once its own node has done so, and then an older link's node. Until then it does not lead, the older links stay, and their loss closes the subscriber.
Its messages go with it if it is lost first.

The longer sweep also showed a node that restarted and led again while a gateway's map stood still, so a client's turn stayed the same across two runs. [A turn](overtaken-messages.md) is now the request's own place among its client's.

**Cost.** Two more round trips to a hub for each move. While a hub stays silent no new link becomes whole, and a subscriber is closed if one brings a message first, 6 s or more after it joined.

**Tests.** `test_a_subscriber_is_closed_if_the_node_that_covered_a_gap_fails_behind_its_hub`. The simulator's check for gaps is no longer expected to fail, and seeds 1 to 4,000 pass.
It excuses a closed subscriber whose shard channel's former primary stays frozen for 2 s while the simulated map lists it as a replica, which a real map does not.
