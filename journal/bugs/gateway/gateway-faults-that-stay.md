# Faults of the gateway that stay open

Model testers confirmed each. Their scripts are in `tests/known/bugs/`. None of the fixes below was built.

## A rotated password (J20)

A gateway whose clients all logged in with the old password gives them `WRONGPASS` once it needs a new link.

Take a second history, in which the old password was stolen and the thief runs a gateway. Both gateways know the same secret, hold the same open links and send the same requests.
So a node that lets the first open a link lets the second, and a removed password must open none. A ticket issued over an open link changes nothing, since the thief gets one too, and would then outlast restarts.

The histories differ only if the gateway has a credential of its own that may act as other users. That is a new right, which would have to lie on every application machine.

## One blocked path (J15)

A gateway that cannot reach one primary has no way round. A fix is possible, but each of the two needs a new mechanism.

| Way | Why not |
| --- | --- |
| The gateway asks a replica to take over | It needs an administrator's right. One machine with a bad network, or a primary at `maxclients`, would move primaries for everyone. Two gateways, or one and the rebalancer, would move them back and forth |
| A replica relays the gateway's links | Tags make any path safe for writes. But it is a new kind of link between nodes, and with TLS the primary would check the replica's certificate in place of the gateway's |

## Glide's timeout (J17)

Glide gives up after 250 ms, and a frozen rack costs 450 ms. No true reply exists until the shard has gone on without the frozen copy, and a gateway cannot change a client's timeout.
So the only fix is to detect, vote and take over within 250 ms every time. [The node timeout](../../decisions/node-timeout.md) has what shorter waits cost in false failovers.

## A pop for a consumer that has closed

While a gateway is stalled, a blocked consumer closes and a producer pushes. The node serves the pop, and nobody gets the element. A model tester showed it 20 times of 20 with a pause of 130 ms.

If the producer uses another gateway or a node, no fix exists: the node cannot tell this from a stall in which the consumer stays, and that one must be served.
If both use the same gateway, the close and the push travel on different links. The gateway would have to hold every client's writes to that slot until the node had confirmed the end of the wait. That was not built.
`BLMOVE` and streams keep the element in either case.

## A write that crosses a planned stop

A process that stops with no successor must close its connections, and RESP has no message that tells a client to stop sending first.
Whenever the close leaves, a client may already have sent a write. That client sees an end with no reply, exactly as after a crash that followed the write.
A longer wait only moves that moment. So neither a stopping gateway nor a stopping primary can rule this out for a client that keeps its connection. Only `--take-over` can, since it closes nothing.

## Fixes that are not finished

| Fault | Possible fix |
| --- | --- |
| A pop behind a local proxy | Send no pop after any half-close, at nodes too. Local clients that half-close behind a pop would then get no reply |
| An open `WATCH` at a take-over | Send its versions with the client, once the successor has said that it reads them |
| A second take-over | Let a replaced gateway call the serving one at a second abstract socket |
| A path that drops only large packets | Probe a silent node with a large request and reply, and end a detour only when such a probe passes |

[A draft](../../prototypes/gateway-pops-watches-and-narrow-paths.patch) has code for the pop, the `WATCH` and the large packets. It is not ready to be merged.

A model read that draft and ran none of it:

- Its rule for pops is sound, but a local client that half-closes behind a pop could get no reply from a full list. Release 0.3.0 gives that reply, and `test_a_blocking_pop_that_need_not_wait_is_answered_after_a_half_close` demands it.
- Its rule for `WATCH` looks right. `test_a_script_that_has_just_run_at_the_old_gateway_is_known_to_the_new_one` holds a client back with a `WATCH`, so that test would need another way to do so.
- Its probe of a path has a fixed limit of 2 s, so a node that stalls just after its greeting would pass for one behind a narrow path.

[A second draft](../../prototypes/gateway-dates-a-half-close.patch) aims to keep both the job and that reply. The gateway sends the age of a half-closed client's last data with the pop. The node refuses the pop if another client may have added to the key since then. Writes that the gateway had settled in that client's session before the batch came do not count.
The draft kept the job in its ten new cases, which all failed without it, and passed the gateway's tests and simulator. A model tester then broke it in two ways, so it is not merged:

- It cut a batch that pops what it has just pushed, 49 times of 50, if one other client wrote any key of that shard, or if the batch began at another shard. The draft knows a client's own writes only while their numbers are consecutive.
- It still lost the job 10 times of 10 if a `SET` or `DBSIZE` came before the pop. The pop may reuse the producer's freed session, and a batch may be dated too late.
