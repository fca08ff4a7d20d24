# The manual against the requirements, and against itself

**How it is tested:** Settle each contradiction towards the stronger promise.

A model tester listed 22 places where the manual of 1ca9f06 contradicted itself, and 20 where it promised less than the requirements. Nothing was measured anew for this.

## Contradictions

| Subject | Settled as |
| --- | --- |
| A shard whose copy returns needs no recovery; a power cut needs no operator | The promise stands. A shard that waits for a machine that is gone, or that wrote on one copy, is a known issue |
| What a lone copy of three may lose | It takes no write, so nothing is lost if the second copy to fail returns |
| `recover` and eviction against "no conditions" | The README and the table of promises name both |
| Wrong clocks; removed passwords and old rules; messages when a hub fails; one user filling the room for replies | The code was mended. What is left is among the known issues. A node that was away at a rotation still closes that user's connections |
| Settling `INDOUBT` | A node's comes after the write has run, so an answered read settles it. A gateway's does not |
| A gateway's errors, and how long it waits | `TRYAGAIN` is a true reply for a write that did not run. The page of errors names overload and a wrong clock |
| Any client on its defaults | The promise stands, and Glide's timeout is a known issue |
| Who votes | The voters, which are mostly primaries |
| Disk size | One rule, on the page of file formats |
| Times, a gateway's secret, going back a release, silent replicas, what replicas run, errors under `ONCE`, small figures | Only the words were wrong |

## Less than the requirements

| Places | Verdict |
| --- | --- |
| Expiry by one wrong clock; long commands; a person is needed after a power cut, for the voters or for a blocked path; overload; the side that `recover` abandons; false alarms | Bugs. Each is fixed, or is among the known issues. The abandoned side had no entry, and a script showed both sides taking writes after the network had healed |
| Evictable keys, `recover`, `ack-after memory`, shards of one or two copies | The operator chooses each, and none is a default |
| A majority of voters; disks that keep what they have synced; an unknown outcome after a lost connection; a retry by a direct client; two copies before writes resume | No store of this kind can do without them |
| Stock cluster clients that wait for ever; a gateway's replies in order; voters that are not primaries | Limits of the clients, of the protocol and of the design. The manual states them |
| 3 TB was never held | Still so, and the manual says it |
