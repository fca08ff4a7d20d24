# A restarted source waits

**Subject:** A source that has restarted serves only on its standby's word or an operator's, and never after a timeout.

## The problem

Release 0.3.1 let a restarted source serve after 20 s in which its standby sent nothing. A region whose power returns before its links meets exactly that, and both regions then take writes. `models/roles.pml` had the case as a known limit (133 states), and a model's study of the known losses ranked it second by harm.

## The options

| Option | Verdict |
| --- | --- |
| A longer timeout, or a setting | Every value is a guess, since a promoted standby that is out of reach sends as little as a dead one |
| Ask a third site | It would decide, but a pair has two sites |
| Serve reads and refuse writes | The reads would be stale, which is a wrong answer too |
| **Wait for the standby or for `quorate unpair`** | Chosen. It deletes the timer, the count of tried addresses and the signs of life. The limit is now the broken rule `BREAK_B11_SILENCE` |

The cost is an outage that needs an operator: all copies of a shard restart while the standby is dead. A failover and a rolling restart still pass the assurance on, and do not wait.

## What the way out lacked

The first guess was that `quorate unpair` already worked in that state. It failed in two.

- It needed an answer from every shard, so one dead shard kept all the others waiting. It now unpairs the shards that answer, as a forced promotion does.
- It read the standby's user first, which takes a majority of the nodes. A cluster that has just been recovered lacks one. The restored form of `test_a_standby_passes_the_epoch_of_a_recovery_that_it_never_heard_of` showed that. The command now takes its step anyway, and says that the user is left.

## A case that used the timeout

A run of `quorate standby` that gives the source another standby may be killed before the logins. The source then asks its former standby about the new one, and used to count those answers as silence. One might take them as proof that the new standby never joined, since the contact changes first. But a node that was down may have missed that change. So this source waits too, until the command is run again.

## Tests

`test_an_old_source_that_restarts_out_of_reach_of_its_heir_serves_nothing`, `test_a_restarted_source_waits_for_its_standby_or_an_operator`, `test_unpair_ends_the_wait_of_the_shards_that_are_back`, and the story of `B11_stranger`.
