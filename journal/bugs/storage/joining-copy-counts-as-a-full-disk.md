# A joining copy's full disk made its shard refuse writes

**Found by** `test_full_disks_behind_a_gateway_break_no_promise`.

**How it showed.** A gateway's clients got `OOM` 12 ms after a replica with room had taken over from copies whose disks were full. No direct client got one.

**Cause.** A primary refuses writes when the full disks are as many as the copies in sync. It counted the full disks over its wait set, which also holds a copy that is still joining. So one full replica and one full joiner stood for both copies in sync, though the primary had room. That lasted until the joiner was admitted. The gateway has no part in it.

**Fix.** Only the full disk of a copy in sync counts. The drill's test no longer excuses the refusal.

**Wrong guess.** An old report of room was suspected. Reports are up to half a second old, but that cannot make a primary with room look full.

**Test.** `test_a_full_copy_that_joins_brings_no_oom_while_the_primary_has_room` shows the refusal to direct clients. The drill did not show it again in 12 runs without the fix, so the cause was matched to the drill's run by reading.
