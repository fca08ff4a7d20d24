# A gateway blamed healthy shards, and let one shard's trouble spread

Bugs: D5, gateway-backlog-counts-as-outage, gateway-many-gateways-give-up-on-busy-shard, suspects-gateway-drops-slow-upload, 34, 28, gateway-publish-fails-with-other-shard,
gateway-no-majority-blocks-new-clients, 22 and 33. Model testers found them, and CI found D5.

| How it showed | Cause | Rule now |
| --- | --- | --- |
| A hand-over at a busy shard gave errors at once. A drill saw a refusal too early | Trouble was dated from the send | It is dated from the break, or from the link's last reply. The 2 s for a shard that is down start with that news |
| Behind many gateways, an overloaded shard gave errors | Each link was judged alone, and a node serves them in turn | A node whose clients queue says so on the map's link, and its links are kept |
| A slow upload was cut off | Only bytes that came back were a sign of life | So are bytes that a private link takes |
| A gateway that had been frozen answered `TRYAGAIN` | Its own stall counted | Its clock leaves out gaps over 250 ms |
| A shard that took over 2 s to load gave errors | It counted as down | Its description says that it loads, and it is waited for unless other shards' replies wait behind |
| A dead shard held up a connection's other replies for 30 s | A write in doubt waited whatever was behind it | It gets `INDOUBT` after 2 s if its shard is down and another shard's reply waits |
| `PUBLISH` and `INFO` failed with one unrelated shard | The shard for commands with no key changed only when the map said so | It also changes when the gateway cannot reach it, or it keeps refusing |
| Idle workers' replies filled a shard's table | Only a session's next write released them | The gateway sends a receipt |
| `--join` tried one address of a name | It dialled the first | It moves on when one does not answer |

D5 never showed here, so its cause is known only from reading: the drill excuses a refusal after 1.9 s of outage, and a request could begin its 2 s well before the fault.

**Cost.** A blocking command's timeout is late by the length of a freeze. A large reply to an idle session costs one more small write. During a restart, a connection that uses two shards can get `INDOUBT` if one returns over 2 s after the other.

**Tests.** `tests/cluster/test_gateway_bystanders.py` and `test_gateway_overload.py`. The simulator sends receipts too. The backlog, the slow upload and 33 are checked only by their reproductions.
