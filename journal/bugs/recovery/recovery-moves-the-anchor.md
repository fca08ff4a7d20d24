# A recovery that lost nothing moved the anchor

A model tester found it. `recover` gave a shard back to its lone primary, and a new logger began. The primary's disk was then lost, and the new log did not fit the last replica, so all 400 writes were dropped.

Every recovery cleared the anchor. One that keeps the primary's own log, of the record's tenure and past the anchor, now keeps the anchor, as an ordinary restart does.

`ARecoveryThatKeepsThePrimaryKeepsTheAnchor` shows it. As after a restart, writes wait for a full copy if the primary's log no longer reaches back to the anchor.
