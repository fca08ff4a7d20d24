# The logger drill fills its shard in one burst again

The drill had gone from 1,000 values in one pipeline to 320 that were sent singly, with retries, after a burst once changed the primary on a busy machine. That hid any failover that a burst causes.

It now sends 1,000 in one pipeline with no retry, and demands the same primary afterwards. It passed 6 runs of 6, on four cores that four simulators kept busy. The first failure did not repeat, so its cause is still unproved.

The burst then failed in the full CI. [That bug](../bugs/overload/burst-hands-a-shard-over.md) is fixed, and the burst is back.
