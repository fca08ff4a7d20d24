# One user's subscribers took all of a gateway's links

**How it showed.** With 150 subscribers of one user at a gateway that had 100 links for subscribers, another user's `SUBSCRIBE` got `TRYAGAIN`.

**Fix.** Links are shared by the same rule as connections. A user with under a sixteenth of them may open one more, and the user who holds the most loses a subscriber.
The count is of links and not of subscribers, since one subscriber to notifications has a link to every primary.

To close the other subscriber and wait for its link was the first idea. The crowd's own waiting subscribers would have taken that link, so the newcomer dials at once, a little over the limit.

**What failed on the way.** The first version closed the other subscriber before dialling. A model tester showed that a user with no right to subscribe could close subscribers that way. The eviction now waits for the node's confirmation.

**Test.** `test_a_user_whose_subscribers_have_every_link_gives_way_to_another_up_to_its_share`, which fails on 0.2.1.
