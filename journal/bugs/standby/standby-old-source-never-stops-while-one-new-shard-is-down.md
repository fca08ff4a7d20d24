# One dead shard hid a promotion from the old source

A model tester found it. While the first shard of the new source was down, the old source took writes for the slots of its healthy shards. Another model tester read that an old source might never get an answer over TLS with round trips of 300 ms.

## Cause

The lookout always asked for its lowest unanswered slot. It also closed any link that had not answered within a second, which a new link may need for its handshakes.

## Fix

After a failure the lookout goes on from another slot, and begins a new pass each second. It keeps a connected link for 10 s for its first answer, and asks other nodes meanwhile.

## Tests

See `test_an_old_source_stops_while_a_shard_of_its_heir_is_down` and `test_an_old_source_stops_though_a_new_link_takes_seconds`, which delays a link but uses no TLS.
