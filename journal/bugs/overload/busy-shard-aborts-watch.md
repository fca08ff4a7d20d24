# A gateway aborted transactions whose watched keys had not changed

Bug: suspects-busy-shard-aborts-watch. A model tester found it.

**How it showed.** While a shard was overloaded, a fifth to four fifths of a gateway's `WATCH` transactions got a null.

**Cause.** The node refused the `EXEC` after its `hold-time`, and that ended the link's watches. The gateway could then only abort.

**Fix.** The gateway says that the `EXEC` is watched. The node then keeps the watches through a refusal, and the gateway sends the transaction again on the same link.
The node aborts such an `EXEC` if the link has no watches, so an earlier send that ran and ended them cannot let it run unwatched. With a node of 1ca9f06 the gateway still aborts.

**Cost.** A watched transaction on a shard that keeps refusing now waits, and gets that refusal, where it got a null at once.

**Test.** `test_a_transaction_that_its_node_refuses_for_a_while_keeps_its_watch`. The simulator's nodes refuse at random, and its switch `N7_watch` turns off both guards.
