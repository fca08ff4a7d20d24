# A write overtook a shed `DEL` of two slots

Bug: gateway-shed-del-is-overtaken. A model tester found it.

**How it showed.** `DEL a b` was shed for `a`'s flooded shard, and the `SET b` behind it ran. A retry of the `DEL` would have deleted that write.

**Cause.** Only the flooded shard's slots were refused for the rest of the stretch.

**Fix.** `Turns::refuse` adds all of a refused request's slots, and every slot for a write with no key.

**Cost.** A flooding client loses more of its requests for healthy shards.

**Test.** `test_nothing_overtakes_a_shed_request_at_its_other_slots` fails on 0.3.0. The case with no key was fixed from reading.
