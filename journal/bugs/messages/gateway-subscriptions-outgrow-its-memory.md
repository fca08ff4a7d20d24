# Subscriptions outgrew a gateway's memory

**Found by** a model tester. One request for the events of 100,000 keys took a gateway with `--memory 128` to 481 MiB.

**Cause.** A subscription counted as 128 bytes and its name, though it has a record for each node. The client was counted only after its whole request.

**Fix.** `Subscriber::bytes_for` counts those records, and the client is counted after each name. That replaces the fixed limit of 64 MiB for a connection.

**Test.** `test_one_request_for_many_subscriptions_closes_its_client`.
