# A gateway's `SUNSUBSCRIBE` overtook its client's own message

**Found by** a model tester.

**How it showed.** A client pipelined `SSUBSCRIBE`, `SPUBLISH` and `SUNSUBSCRIBE`, and did not hear its message, as it does at a node.

**Cause.** The gateway ended the subscription as soon as it read the command. To wait for the reply to `SPUBLISH` is not enough, since the message comes on another link.

**Fix.** `SUNSUBSCRIBE` waits for the client's earlier requests, and then for an answer on each link of its channels. That answer comes behind the node's messages.

**Cost.** The command takes a round trip to the node.

**Test.** `test_a_client_hears_its_own_shard_message_before_it_unsubscribes`.
