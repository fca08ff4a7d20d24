# Stored replies: how a shard recognises a gateway's re-sent write

**Gateways and clients:** Store each write's reply in its shard.

## The problem

A gateway re-sends every write that a failover leaves unanswered, so the shard must know which of them have run. Seven of twelve
stock clients re-send by themselves, and Jedis applied 35 charges twice in about 20 kills. The hard part is not remembering but
forgetting: memory must follow the writes in flight, a write may arrive minutes late on an old connection, slots move between
shards, and no promise may rest on a clock.

## Options

These were argued and, where it says so, model-checked in `models/gateway.pml`. Only the last was built.

| Option | Why not |
| --- | --- |
| Wrap each write in `ONCE` | A token is a key that lives for a fixed time: by arithmetic, 14 million keys and 1.4 GB for each set of copies at 1.4 million writes a second and 10 s. It also cannot wrap `MULTI` or a blocking pop, and a late original runs again once its token has expired |
| A floor for each session and slot, moved with the slot | Every pair that was ever used keeps an entry until it expires. That is 9,100 entries a shard with 180 shards and 100 gateways, but 546,000 with three shards |
| Leases on sessions, as in RIFL | Safety would then need a lease service and bounds on clocks |
| Fence late originals by the primary's tenure | It misses two links to one primary, and a slot that moves away and back within a tenure. Each needed a rule of its own |
| Drop replies at the floor, and keep nothing else | A late original carries an old floor, so it runs again. `BREAK_N6_FLOOR` shows it |
| Keep floors, and delete idle sessions outright | The same, five minutes later. `BREAK_N6_HORIZON` shows it |
| **Floors for the whole shard, and a horizon** | Chosen |

## Why this one

A floor is a statement by the gateway: "I have settled everything below this". It is true on every shard and in every history,
including the tail that a deposed primary loses. So floors merge by taking the larger, and need not belong to a slot. The horizon
has the same shape: raising it is always safe. Only the replies themselves belong to slots. That made snapshots and slot moves
nearly free to support: a snapshot's first piece holds every floor, the horizon and its own slots' replies, and applying it twice,
or in any order with the stream, gives the same table. It has to be one piece. With several, a session could be forgotten, by an entry
of a slot that the move does not carry, after the horizon was sent and before the session was.

The horizon is an old idea for at-most-once messages: reject whatever is no newer than the newest thing forgotten. Stamps come from the
gateway's clock, but only their order is used. A gateway whose clock is far behind gets `FORGOTTEN` on a first send, which is harmless,
and then adds an offset. The model gives stamps in any order and stays safe. Its `DRAFT_N6_RESTAMP` is the tempting mistake: a request
that may have run must not get a new stamp.

## Choices that followed

- **Every outcome is stored, errors too.** If `OOM` were passed on unstored, an earlier send that is still in the network could run
  after the client was told that nothing happened. Storing it also lets `after` treat all outcomes alike.
- **A final reply is wrapped in an array of one.** A script can return any error text, `MOVED` included, so the text cannot tell a
  refusal from a reply. The wrapper costs four bytes.
- **Order is checked by the shard, with `after`.** A node refuses the commands behind a refused one only as far as the input that has
  reached it, and a gateway's link never pauses, so that rule was not enough (`BREAK_N7_AFTER`).
- **A write waits at the gateway behind its client's unanswered read of the slot** (`BREAK_N7_HOLD`). Storing the replies of reads saves
  that round trip, but puts their values into the stream. So it is done only for a client whose recent replies were under 16 KB; see `gateway.md`.
- **When a request must go again, so must the reads behind it.** Otherwise the second `GET` of a pipeline can return an older value than
  the first (`DRAFT_N7_READS`). With this rule a read needs no `after`, and so no tag.
- **A repeat is stored again.** It then waits for its round and its disks like any write, with no special case for a reply that a new
  primary has inherited but not yet confirmed.

The model explores 43,660 states with two requests and four sends, and 766,754 with three requests.
