# Closed clients filled a gateway's seats

Bug: gateway-keeps-clients-that-gave-up-within-100-ms. A model tester found it, as a result of the fix for the one-shot write.

**How it showed.** Callers with a timeout of 50 ms at a shard that was down filled `--maxclients`, and new clients of healthy shards were refused.

**Cause.** A client that closes within 100 ms is taken to want its requests run, and nothing bounded the number of those.

**Fix.** At most 4,096 stay, or a quarter of the seats, and each gives way to a new client. The requests of one that is pushed out are dropped from some point on, and none of those was acknowledged.

**Test.** `test_clients_that_close_at_once_are_bounded_and_keep_no_live_one_out`.
