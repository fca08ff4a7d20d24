# A link that was opened with a stolen secret outlasted the secret

Bug: the rest of J37. A model tester found it by reading.

**How it showed.** A program that knew the old secret opened a link in a live node's name. It was still open, and served, after `quorate reload` had dropped that secret.

**Cause.** A link is proven only as it opens. The first fix closed the links of nodes that fell to FAIL, and a live node's name kept a link from that.

**Fix.** When a node drops a secret, it doubts every open link. It asks each peer, over a new link that proves the new secret, whether it holds their other ends, and closes the rest. A link is named by a digest of its
handshake, which neither end can choose. Closing every link would have been simpler, but it would restart full copies and moves, and close subscribers, in each healthy rotation.

**Cost.** One short link to each peer for each rotation. The question needs protocol level 2, and a node that gets no answer from a live peer asks again each second.

**Test.** `test_a_link_in_a_live_nodes_name_ends_with_the_old_secret_and_true_links_stay` in `tests/cluster/test_revocation.py`. Without the fix, the false link stayed open for its 30 s.
