# A gateway's subscriber stayed open while its nodes were frozen

**Found by** a model tester.

**How it showed.** All copies of the shard that fed a classic channel froze. The channel's hub confirmed 25 messages in 25 s, and the open subscriber heard none.

**Cause.** Nothing questioned a link that was whole and silent.

**Fix.** `Link::question_while_idle` asks the node after 2 s, and the link ends after 6 s. The rules for a broken link then apply. Reading showed one more case: a subscriber to a shard channel or to notifications waited without end for a primary that it could not dial. `Subscriber::close_if_deaf` bounds that too.

**Test.** `test_a_subscriber_is_closed_if_all_of_its_nodes_freeze` and `test_subscribers_are_closed_if_their_primary_stays_out_of_reach` in `tests/cluster/test_deaf_subscribers.py`.

**Cost.** Each idle link of a subscriber carries one request every 2 s. A pause of 6 s closes subscribers that may have missed nothing.
