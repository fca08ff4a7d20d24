# A slot's epoch fell after the recovery of a lost roll

**Found by** a model tester. One rack was down while the others were stopped and started. Those were then lost, and the rack was recovered. `FENCE` gave 13336840001 before and 10000080001 after.

**Cause.** A recovery skipped a million ballot numbers, which had been far more than the other side could use. Each cold renewal has since come to skip as many.

**Fix.** It skips a thousand cold renewals, and a hundred numbers for each second since the recovery before, or since 2026. The second part lets the later of two sides pass the earlier.

**Cost.** Epochs have 14 digits or more after such a recovery. They stay below 2^53 for some hundreds of recoveries, or for over two centuries.

**What remains.** The survivors cannot know the other side's epochs, so this is only a margin. It fails if that side made a thousand cold starts. If that side was recovered too, each of its cold starts uses up three hours or so of the time between the two recoveries.
Each further recovery of that side uses up 116 days, as a model tester showed. It has to pass the cold starts that its own survivors missed, so any margin that it takes can outrun a later side.
A clock that outran one cold start a second would pass 2^53 in ten days.

**Tests.** `Recovery.EpochsPassThoseOfColdStartsThatTheSurvivorMissed`, and the model tester's script.

## The margins compounded

**How it showed.** Rack A was recovered twice and failed, and rack B was then recovered. `FENCE` fell, because each recovery added its margin to the present number.

| Option | Verdict |
| --- | --- |
| Set the number to 10^11 plus the hundredths of a second since 2026, at recoveries and cold renewals, and never lower it | The arithmetic holds: epochs stay below 2^53 for 253 years. But a cold renewal was known by its million, so it still had to add up to three hours of that clock. Built as the broken rule `D3_cold_by_clock`: after three reboots of A, B's epoch was 12 hours too low |
| Make a cold renewal's step small everywhere, such as 10,000 | Ordinary ballots would cross such a step, and pass for a cold renewal. Not built |
| Let every cluster's cold renewals follow the clock | One wrong clock at any restart would then move the numbers, and every cluster would have epochs of 16 digits. Not kept, but it was used as a test, as described below |
| **After a recovery, cold renewals follow the clock too, and the roll says where the last one began** | Chosen (D3) |

The clock counts from 1970, which needs no constant. It stood at 1.77 x 10^11 when 2026 began, so it passes what 0.2.1 issued on a side with up to 176 recoveries. A side's own numbers never fall in any case.

A primary with an admission in doubt used to tell a cold renewal from the million of any record, even before it had the roll. With the clock it goes by the roll, or by a step of 100 in its own shard's record.

Random faults seldom restart a cluster after a recovery. So the stories, the broken rules and the fixed seeds were also run once with `kFirstClockNumber` set to zero, which puts every cold renewal on the clock.
Of 434, all passed but the two that assert the first number itself.

A model tester then recovered a cluster by a clock that was an hour ahead, and set that clock right. In the first form each cold renewal then added a million, so the lead grew, while a recovery added only one step. An epoch fell in 2 runs of 2.
Such a cold renewal now adds under 200 seconds of the clock, and a recovery whose own numbers lead the clock adds a margin for a thousand of them.
A survivor whose own lead has run out cannot know that the other side's has not, so a wrong clock at a recovery can still cost the order, for 200 seconds more for each reboot that it missed.

**What remains.** The order rests on the clocks of the two sides, to about two seconds, as the choice of the later recovery already does. While a side's map lists a node of 0.2.1, each of its cold renewals still takes up to four hours.

**Tests.** The broken rules `D3_clock` and `D3_cold_by_clock`, `cold_numbers_test.cpp`, and `test_a_later_recovery_passes_the_epochs...` in `tests/cluster/test_two_sides.py`, which fails on 0.2.1.
