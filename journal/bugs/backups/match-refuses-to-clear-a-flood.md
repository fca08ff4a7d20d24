# `restore --match` refused to clear a flood

**How it showed.** A model tester filled a shard with matching keys. The restore that would have deleted them said that it did not fit.

**Cause.** The plan never subtracted deleted keys. A full node would also have refused any request that held a saved key.

**Fix.** The plan subtracts what the matching keys take. A full node takes a request that is smaller than what it replaces, and the slots that shrink go first. Sending all deletions first would have changed a slot in two steps.

**Tests.** `test_a_flood_is_cleared_from_a_full_shard`.
