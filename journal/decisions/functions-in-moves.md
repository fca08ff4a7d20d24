# Functions in moves

**Functions:** a move's target declines a range unless it has exactly the source's libraries.

## The problem

A move gave its target only the libraries that the target lacked. With two versions of one library in the cluster, as during a rollout, `quorate reshard --shards 1` succeeded, and 26 of 50 keys then ran other code. The manual only warned of it, while `promote` and `migrate` refused the same case.

## Options

| Option | Verdict |
| --- | --- |
| The tool compares the libraries before it starts | The nodes carry a resharding out for hours, and a load may come at any moment of it |
| The target compares when it takes the offer | The model fails in 1,100 states (`DRAFT_K1_OFFER_ONLY`), with a load at either shard during the copy |
| The target compares in the step that executes the last frame | Safe, in 7,486 states. But each try would copy up to 512 slots and stop them, only to be declined, for as long as the shards differ |
| Give each moved slot a variant, as a standby does | No move would ever wait. But `FUNCTION LIST` would hide the code that some keys run, and a library that one shard lacks has no variant |
| Compare at both moments | Chosen. The second comparison is the rule, and the first saves the copy |

A library that only one of the two shards has is a difference too. To merge it would bring a deleted function back for some keys, or take a function from others.

## What was not obvious

- A target that only refused offers would be taken for unreachable, and after four tries the source would ask for that shard's failover. So the target answers with a `Receipt` that declines. The source sends the list in a new last field of its offer, and gets such an answer only if it has sent that list, so no protocol level is needed. A source of 0.3.1 meets the second comparison alone.
- The rule rests on the source taking no change of functions while the range is stopped (`BREAK_K1_STOP`). The gate for commands with no key did that already, also inside a transaction that has a key.
- After a forced promotion, ordinary slots can have variants, and a move dropped them. It now carries them.
- The gateway's second pass (N12) stays. A target of 0.3.1 compares nothing, and a shard that has given up all of its slots takes its next source's libraries.

The cost is that a resharding waits while the shards differ. No request waits.
