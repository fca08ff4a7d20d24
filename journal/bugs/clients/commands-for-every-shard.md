# A command for every shard missed slots

Bugs: J4, 10, 25, history-function-load-misses-new-shard, history-shrink-leaves-function-load-in-doubt, gateway-removed-shard-haunts-reshards,
suspects-once-flushall-reaches-one-shard and suspects-script-load-at-candidate. Model testers found them.

**How it showed.** During a resharding, `DBSIZE` and `KEYS` were short, `FLUSHALL` said OK and left keys, and a new shard kept an old function for good. A shrink left
`FUNCTION LOAD` in doubt after 10 s. `DBSIZE` left out a shard that was loading. `ONCE ... FLUSHALL` emptied one shard. A candidate answered `SCRIPT LOAD` and stored nothing.

**Cause.** The gateway fixed its list of shards when the command arrived, and added up whatever they said. Nothing showed which slots an answer covered. It never forgot a
shard that had been removed. A node that did not lead answered some commands from its own copy, though clients took it for the primary.

**Fix.** Each part names its slots in `GATEWAY EXPECT`, and the node checks them in the step in which it runs the part. The slots of a part that did not run are asked for again
at their new owners. `KEYS`, `DBSIZE` and `FLUSHALL` cover only the named slots, so no slot is flushed twice and a move leaves no doubt. A shard that a map no longer lists loses
its slots. Inside a script, a command on all keys fails unless the shard has them all, and `ONCE` holds only what a transaction may. A node that is listed as a primary passes the gate for these commands. That still lost 1 load in 1,737, at a candidate
that others had named before it knew. So from protocol level 2 a replica passes `SCRIPT LOAD` and `SCRIPT FLUSH` to its primary.
A stand-in's error for `KEYS` is now a final reply, so it no longer counts as an outage of the healthy shard (25).

The draft of 0.3.0 checked that the sets were equal, which made a read start again and could leave `FLUSHALL` in doubt.

A model tester then found that an abandoned move left its library at a new shard, where later changes missed it. A shard with no slots now drops its library as a move begins.

Another found that a replica answered `READONLY` to a `SCRIPT FLUSH` that its slow primary then ran. With no answer in `hold-time` it now says `INDOUBT`.
If the link breaks, it still sends the command again, and may refuse it in the end although the first try ran.

**Cost.** One more small command for each part. A script that scanned one shard through a gateway now gets an error.

**Tests.** `tests/cluster/test_gateway_whole_answers.py`. The gateway's simulator lists keys while slots move, and catches the rule when it is broken (`N9_expect`).

Two tests of `test_scanning.py` then failed in the full CI, and in about half of the runs beside each other. A node told of its stand-in's port only at its first checkup after the cluster was created, a second later, and only by slow gossip.
Until then each node named itself, replicas too, and a replica refuses a scan of a healthy shard. The port now goes to every node as soon as the protocol level allows it. Sending it to all was not enough by itself; with the earlier checkup too, 60 runs of 60 passed.

## A shrink and a growth during one load

A model tester's checked load ran old code 7 times after a `FUNCTION LOAD` had said OK. One shard had answered, and its slots moved to another that had not, which kept its own library. A new shard was then made from that one.
The gateway took the first answer to cover those slots for good. Now every shard of its map must answer for itself.

That costs an `INDOUBT` where a new shard inherits a change that cannot be repeated, such as a `FUNCTION DELETE`, while the command still waits for another shard.
Two cures were later weighed by reading, and neither was tried. A gateway could count a shard's error as a success if that shard already has the result, but two clients that load one library at once could then both succeed. It could send `REPLACE` to a new shard, but that could silently overwrite another client's later version. Each would trade a true `INDOUBT` for a wrong answer.
A gateway that has not yet heard of the new shard when the last answer comes could still miss it, which the next section mends.

`test_a_function_reaches_a_shard_that_is_made_from_one_that_has_yet_to_load_it` failed without the fix, and the model tester's script passes.

## A new shard of which the gateway has not heard

This was known only from reading. It has now been reproduced three ways: by `models/library.pml`, by the simulator's scenario `function_reaches_a_new_shard` (first at seed 34 of `N12_confirm`), and on real nodes.
There the gateway is paused through a shrink and a growth, and the pushes of the other nodes are dropped. The old program then answered OK and ran the old code in two runs of three. In the third it fetched the map first.
Two earlier forms of that test passed on the old program, since the new primary's push was already in the gateway's socket.

| Option | Verdict |
| --- | --- |
| A second pass in which shards confirm their slots | `DRAFT_N12_SLOTS` fails in four moves. The shards confirm at different times, and a stale shard can hold each slot just while it is not being asked about. It remains the rule at level 2 |
| Each shard confirms that nothing has changed since its first answer | Rejected by reading. After a failover the command would have to run again, and a load without `REPLACE` or a `FUNCTION DELETE` fails the second time |
| Each shard confirms the epoch that the gateway knew when the second pass began | Chosen. All slots were then with these shards at that moment. Only the second pass is repeated, which is harmless. A shard's number is never used again, so a shard that has answered keeps the change |

It costs one more small write at each shard. A shard that goes down between the passes makes the answer `INDOUBT`. Scripts need no second pass, since every move brings the ones that its target lacks.
