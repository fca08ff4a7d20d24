# Making eased checks strict again

**How it is tested:** Restore eased checks, and keep failed seeds as plans.

A model tester listed about twenty checks that were eased between 56c292e and 1ca9f06, and five more were eased along with the first fixes after it.
This entry covers the simulator, the models, the audit and the cluster tests. [The drills](strict-drills.md) have their own. Several of the strict forms come from [the draft of 0.3.0](../prototypes/draft-0.3.0.patch).
The runs were on a shared 32-core machine under heavy load.

## The simulator

| Check | Was | Is | What it showed |
| --- | --- | --- | --- |
| Seeds that failed | A number. 61 of 87 had come to draw other settings | A plan in text, with the settings and kinds of fault. A build of 56c292e printed those of its seeds | All pass. A plan does not keep the exact timing. The 95 or so seeds that failed on the way to 1ca9f06 were never recorded |
| When an operator may step in | Asked `vouches_for`, `awaited_logs`, `first_run` and `disk_failing` | Worked out from the chosen records and rolls, and from what was done to each machine. A cold renewal needs a seat without its receipt, and no tenure may stay in doubt at rest | In 4 of 1,200 seeds of restarts, an emptied node forgot where it was born, and its shard stayed down. That has been fixed |
| Whether a sick copy can be spared | Asked `can_spare` | Worked out from the machines' hosts and racks | Nothing |
| Latency | Capped at a thirtieth of `node-timeout` | No cap | No failure in 4,800 seeds was due to it |
| Broken rules with a story | Accepted the first violation if it was any of up to six, and else any violation by a random seed | Each names one violation. The story runs on past others until it shows that one, and no seed can stand in | Eight did not show the fork that they were listed under. Seven lose a write, and one gives a stale read |
| `BusyMachines` | Any number of evictions in the first 6 s | At most one in 60 s | Nothing |
| A rack loss at 1,500 nodes | Deleted | Two stories, with the limits of 540 nodes. Each takes about a minute and 2.4 GB | Nothing. The simulator's nodes take no processor time, which real ones lacked |
| A primary whose disk fails | Only `ack-after memory` | The default too, with failing syncs and a full disk | The write gets `INDOUBT` at once, which is right, since the primary cannot sync it |
| The disaster with no spare | At rest | Also under load. A key with no write in flight must be readable, and the abandoned nodes must stay out | Nothing |

Moving to plans changed no seed's run: 148 seeds were compared by fingerprint, and only the two that had met the cap on latency differed.

## Two changes, read a second time

**Three stories of S13 switch off the rule for live copies, which is now R5.** That stays. R5 is a second guard on the same fault, so with it no story can reach S13.
Each story first runs with only R5 off and must pass, so S13 is shown to hold alone, which is more than the product needs. With S13 broken too, two must lose a write and the third must give a stale read.

**One deep case of `roll.pml` had lost its ballot.** The model had gained an older disk beside the doubtful ones, and the case no longer fitted in 6 GB. With no ballot it checked no record.
The full case has 67.9 million states, takes 9 GB and about seven minutes, and finds no error.

## Real processes

| Check | Was | Is | What it showed |
| --- | --- | --- | --- |
| Expiry in the audit | Not timed from the first clock step on | Timed to 1 s while wrong clocks miss the median, else to the steps' size, and exactly once the clocks are true | Nothing in four episodes |
| The audit's slow copy | 40 ms away, with 15 s allowed | 34 ms away, which is the manual's bar, and out within 6 mostly quiet seconds | Nothing in four episodes |
| An outage in the observer | Excused if most nodes were dark at any moment of it | Its limit starts at the last dark moment | Only its own test ran |
| The audit's clients and disks | 20 ms of rest, 1,500 MB | 10 ms, 300 MB | Nothing |
| Slow joiners | `slow-margin 10s` | The default too | Nothing in 20 runs of each |
| UBSan's check of virtual calls | Off | On, but for the nodes of the one test that takes away all descriptors | |
| Scans while a shard is down | Three checks went with the old error | Every live shard can be listed, the errors are named, and a connection from the outage is still refused after it | The error for a scan no longer names the shard, since one port stands in for all. A key's error does |

## Restored later

| Check | Was | Is | What it showed |
| --- | --- | --- | --- |
| Sickness with tiny buffers | Left out, but for ten stored plans | `Seeds.SickMachinesWithTinyBuffers` plays 60 drawn plans against the usual bar. They are a test of their own, so no seed of the general mix lost its faults | Four of the 60 miss the bar, so the test is expected to fail for up to twelve. Of five more from a sweep, one was traced: a primary with an MTU hole drops and admits its replicas in turn |
| Load under ThreadSanitizer | Cut to 100 operations a second for each core | A load above that rate becomes a closed loop of six connections. On 32 cores the usual 2,000 a second is below it, and runs as in the plain build | Nothing |
| Large values in the upgrade, under sanitizers | 40 a second | A closed loop, until every node has compacted. ThreadSanitizer carried 255 a second | Nothing |
| The `COPY` snapshot test | 10,000 fields | 200,000 too, in the plain build | It took 18 s of its 60 at a load average of 240 |
| The outage that `quorate bench` reports | Left out overtaken writes | The report has both figures. The failover tests hold both, and the slowest request, to 10 s | Nothing |

The unit limits of `comparison_test.cpp` and `path_test_test.cpp` were not moved back. They record the product's real sensitivity.

## Three more changes, read a second time

**The wait in `test_once.py` stays.** The test restarts every node and repeats a charge, which must give the first reply. A repeat at a shard that cannot serve yet gets `INDOUBT`, as the manual says, and that is never a wrong answer.
The test now waits for the shard first. Both assertions are unchanged, so a token that a restart lost would still show as a second charge.

**The gateway's simulator may close a shard channel's subscriber once its primary has been frozen for 4 s.** That stays. The heir takes over halfway through the freeze, and the manual closes a subscriber whose old link is then silent for 2 s.
The excuse needs both that length and such a subscriber at the frozen node, and covers only closing: a gap at an open subscriber is still a violation. The same commit made such gaps fail the test, where they had been expected.
The real map drops a frozen primary, so there the subscriber stays: it did in three runs of three with a pause of 6 s.

**In `test_unconfirmed.py`, a cut-off primary's subscriber is now expected to be closed.** That stays. The test used to demand that it stay open with no message, which is the silent gap that [has since been fixed](../bugs/messages/live-primary-drops-messages.md).
It now demands the close exactly when the publishing script got `INDOUBT`, and the old outcome otherwise. A message that arrived, or a connection that merely stayed silent, would still fail it.

The same test's first write after the cut may also get `INDOUBT`, which one attempt in about 80 did. That stays too. The primary has asked to be replaced by then, and the manual leaves such a primary's writes in doubt, so the test demanded more than is promised.
It accepts that one error only if another node then takes over, and the repeat must succeed.
