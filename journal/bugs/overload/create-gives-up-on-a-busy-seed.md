# `quorate create` failed although the cluster had formed

**Found by** a model tester, once, who made a cluster of 540 nodes on one machine at a load average of 150 to 336.

**How it showed.** The tool exited with `no answer within 10000 ms`. All nodes had joined, so a second try would have been refused.

**Cause.** By reading: every later call is repeated until `--timeout`, but `CREATE` cannot be, and had 10 s. The thread that answers it also sends the map to each node that joins.

**Fix.** That call waits for the whole `--timeout`. The seed's work is unchanged. An unlanded draft bounds it (`prototypes/draft-0.3.0.patch`, "A crowd of new nodes at one seed").

**Test.** `test_create_waits_for_a_first_node_that_is_slow_to_answer` holds the answer back for 11 s, and failed without the fix. The overload itself was not repeated.
