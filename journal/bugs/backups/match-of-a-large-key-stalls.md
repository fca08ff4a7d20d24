# `restore --match` of a large key stalled its shard

**How it showed.** A model tester restored a sorted set of five million members. A write to another slot waited 14 s on a busy machine.

**Cause.** A key changes at once, so the node builds it in one request.

**Fix.** The plan refuses a slot whose matching keys take over 64 MiB, and names the ways on. The pause itself remains under `--force`. To end it, every copy would have to build the key aside in steps, which needs a new kind of entry.

**Cost.** Such a restore now needs `--force`, and one of over 1 GiB in one slot needs `--slots`.

**Tests.** `test_a_slot_that_would_pause_its_shard_needs_force`.
