# No blocking pop after the end of input

**Subject:** A blocking pop takes nothing once its client has closed the sending side, at a node and through a gateway.

## The problem

TCP sends the same packet for a full close and for a close of the sending side. Release 0.3.1 guessed which of the two it had met, and a model tester showed that both guesses went wrong.

- A gateway sent a pop for a local client whose socket still read, if data had passed in the last 250 ms. A local proxy passes a consumer's close on in just that way, so a gateway that paused for 30 ms lost a job.
- A node dated every addition to a key (`Supplies`, 256 KB), and cut a batch only if another client had added to the pop's key after the pop had arrived. So the same batch was served or cut without a word, depending on whether the node was 10 ms late.

## The options

| Option | Result |
| --- | --- |
| Date each element | Not built. It costs memory in every list, and a gateway would have to pass the date on |
| Lease the element until the client's socket has taken it | A proxy's socket took the job in 10 of 10 tries, so the lease would commit. A paused Redis 8.8 lost the same 10 jobs, and so did a stalled Valkey 9.1 |
| Refuse the pop, and run the requests behind it | Not built. `BLPOP lock 0`, some work and `RPUSH lock 1` would then do the work without the lock, and leave two tokens. A pop that is already waiting never lets those requests run, so the result would also depend on when the close arrived |
| Refuse the pop, and end the batch there | Chosen |

## The decision

The pop gets an error that names the way out, and the connection closes. The answer is the same whether the close came before the pop ran or while it waited. Everything before the pop runs, and so does a batch with no blocking pop.
`LPOP`, `XREADGROUP` without `BLOCK`, and a pop inside `MULTI` or `ONCE` cannot wait, so they still run. `XREAD` takes nothing, so it still gets what is there.

The cost falls on a script that pipes `BLPOP` into a tool which half-closes, since that script must now use `LPOP`. A close that is still on its way cannot be seen by any server.

`os::peer_end` stays. A gateway uses it to decide how long the other requests of a closed client may wait for a shard.

`tests/cluster/test_half_closed_pops.py` and `test_gateway_consumers.py` test the rule. `models/offer.pml` already demanded that no element goes to a consumer whose close the gateway can see.
