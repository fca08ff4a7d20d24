# A pop timed out although its list was never empty

Bug: gateway-stall-times-out-pops-of-a-full-list. A model tester found it.

**How it showed.** While a gateway with 100 waiters was paused, `LLEN`, `BLPOP q 0.3` and `LLEN` at the primary gave 1, a null and 1.

**Cause.** The pop gave way to offers that nobody answered, and a timeout gave a null without a look at the keys.

**Fix.** `Waiters::time_out` looks. If the keys hold something, the command runs once more and gives way to no one. A gateway's waiter is told `READY` instead, unless it has only just been sent, so that nothing is popped for a client that has left.

**Cost.** A pop with a short timeout can take an element ahead of a stalled gateway's earlier waiters, as `LPOP` always could.

**Tests.** `test_a_pop_does_not_time_out_beside_an_element_that_is_held_for_a_stalled_gateway` fails on 0.3.0 for lists and sorted sets. `test_a_closed_consumer_takes_nothing_when_its_time_runs_out_behind_offers` guards the other side. `models/offer.pml` was not changed.
