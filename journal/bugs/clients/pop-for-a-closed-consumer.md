# A stalled gateway's closed consumer took a job

**The problem.** A gateway ends a consumer's wait by closing its link to the node. While the gateway was stalled it could not, so the node popped the next element for a consumer that had gone.
A model tester's script paused a gateway for 130 ms, and lost 14 acknowledged jobs of 20. A paused Valkey 9.1 lost none when the close came before the push, and all 20 when it came after.

## Options

| Option | Verdict |
| --- | --- |
| Push the element back | Rejected by reading. A reader may have seen the list empty, or deleted it |
| The node says `READY` to every waiter | Rejected by reading. Each job would cost a round trip for every idle consumer, and the fastest would win |
| One offer at a time for a key | Rejected by reading. A burst would wake one consumer for each round trip |
| An offer for each element, and pops take what they find | `BREAK_N11_GIVE_WAY` in `models/offer.pml`. Waiters get their elements out of order. Worse, a client that pushes a token back and pops again at once always wins it, so the waiters of a lock starve |
| The same, but a pop gives way to the offers ahead of it | Chosen |

The look at the socket is needed as well as the offer (`BREAK_N11_POLL`), since a gateway that wakes may read `READY` before it reads of the close. The same look now precedes every repeat of a blocking write. Without that, a
failover or a move during the stall pops for the closed consumer at the new primary.

An offer has to lapse, or one stalled gateway would stop a queue for all others. With one new offer for each lapse, 50 stalled waiters would cost 10 s, so each lapse brings eight.

## Cost

One shard of three copies and a gateway shared three cores of a loaded machine with a Python client. The old and new programs ran alternately, three times each. The latency is from a push to its
consumer's reply, for one blocked consumer. The other figures are for 200 consumers on five uneven queues, with bursts of 1 to 50 jobs, so that nearly every job wakes a consumer.

| | `ack-after` | Median latency, µs | Jobs a second | Gateway, µs a job | Primary, µs a job |
| --- | --- | --- | --- | --- | --- |
| Before | `disk` | 641, 492, 1,026 | 18,598, 14,997, 8,599 | 21, 25, 29 | 27, 32, 38 |
| After | `disk` | 908, 1,956, 1,165 | 14,137, 7,178, 11,071 | 31, 38, 33 | 40, 48, 42 |
| Before | `memory` | 328, 375, 409 | 31,439, 20,818, 18,164 | 17, 26, 28 | 21, 29, 30 |
| After | `memory` | 339, 388, 468 | 20,534, 13,641, 18,551 | 28, 34, 30 | 35, 34, 35 |

A job that wakes a consumer costs about 8 µs more at the gateway and 8 to 11 at the primary. `READY` leaves before the push is confirmed, so the round trip overlaps that round. The pop no longer shares the push's sync, which
explains the latency under `disk`. A consumer that finds a job waiting pays no round trip.

## What remains

A consumer that closes after the look still takes an element (`LIMIT_LATE_CLOSE`). No server can tell that from a consumer that dies with the reply in hand.

The first version looked at the socket only for a pop that had waited. A model tester's worker sent `BLPOP` to a paused gateway, timed out, closed and tried again, five times. The gateway woke and popped five jobs for nobody.

| For a pop that is read together with its client's close | Verdict |
| --- | --- |
| Never send it | Rejected. `echo BLPOP q 0 \| nc` and any other client that half-closes would get a null from a full list, which an existing test forbids |
| Drop it after a stall that `RunningClock` has seen | Rejected by reading. A new connection's command is read some turns after the stall, once its login has been checked |
| Drop it if the kernel says that no data has passed for 250 ms | Chosen. That is the patience which a half-closed client already gets, now counted by a clock that sees the gateway's stalls. A Unix socket shows a full close exactly |

So a TCP client that sends a pop and closes, less than 250 ms before the gateway acts on it, still takes an element that is there. Those are the very packets of a client that half-closes. The look costs one `poll` for each blocking write.

## Tests

The simulator's two scenarios catch `N11_offer`, `N11_poll` and `N11_give_way` within two seeds. All cases of `tests/cluster/test_gateway_consumers.py` failed on the old program.

The scenario of order first failed in 3% of the seeds. The simulated node ran woken commands late and in any order, which a real node does only while its gate is closed. Scenarios now use a node that wakes as the real one does, and the mixed
trials keep the harsher one.
