# The replaced checks, read a second time

**How it is tested:** Take the excuses out of the sick drills and the gateway's simulator.

A model that wrote none of them read every change since 1ca9f06 to the simulator's checks, the gateway's simulator, the drills and their checker. It looked for checks that are now looser than in that release, or than the strict form that an earlier review asked for.
The runs were on a shared 32-core machine at a load average of 40 to 60.

## Made strict again

| Check | What was loose | Now | What it showed |
| --- | --- | --- | --- |
| Sick drills: `delay-200` | The node could stay if sound shards' writes often took 60 ms, or once took 120. In 1ca9f06 it always had to be named | The drill has no excuse | It left in time in 36 runs of 36. Then, in a full run of the tests, it returned while sick, as sound shards' writes often took 407 ms. That is the known issue below, so from 60 ms on it is an expected failure too |
| Sick drills: `cap`, `stutter`, `slow-disk` | The same from 10 or 15 ms, or one wait of twice that. Sound shards often took 22 ms or more in every run, so these were never judged at all. In 1ca9f06 they had no excuse | The drill has no excuse. Its test is an expected failure only if that is the drill's sole complaint, and the noise was that high | Of 64 drills of three ailments each, 5 had a node that stayed. That is a known issue |
| Sick drills: `delay-20` | Its excuse had gone from 10 ms to 5, or one wait of 10 | 10 ms, and an expected failure between the two. 1ca9f06 never judged it | It is seldom judged on a busy machine |
| Gateway: messages between nodes | They had come to arrive in order in every seed. Real nodes promise that, but 1ca9f06 also tried repeats under disorder | A quarter of the seeds have disorder again, and there are 400 seeds for 300. A subscriber may be closed in that quarter | Nothing |
| Gateway: a subscriber that is closed | Any message that it had not heard excused it, if any publisher's later one had come. With lags of up to 2 s, that was nearly always so | The later message must be of the same origin | Nothing in 3,000 seeds |
| Gateway: order and gaps | Neither was checked, though the excuse above rests on gaps | One origin's messages must come in order, and an open subscriber must have all of them since its first | Order holds. 42 of 3,000 seeds have a gap. That is a known issue, and those seeds are expected failures |
| A copy that starts anew and keeps its log | It was never a discard, on the product's word | Only in a tenure from before a cold renewal, which is when R5 asks for it | Nothing in 3,000 seeds |
| Data that is set aside at a shard that once had no slots | Excused for good, so at every shard that a resharding had added | Only if the shard was bare in a later tenure than the data's | Nothing of this kind. The sweep did find [a lost write](../bugs/restarts/later-log-vouches-for-an-earlier.md) |

## Left as they are

| Check | Verdict |
| --- | --- |
| The sick drills' limits rise by eight times the longest wait at a sound shard | They prove little on a busy machine, but 1ca9f06 asserted no time. The stories assert fixed times |
| `sickness.cpp` works out from true places whether a copy can be spared | Stricter than asking the product |
| A folder may report damage if it is an older copy | Only a folder that the simulator has put back is excused, and only for that report |
| Records may fork across a cold renewal | Only after several voters got older folders, a fault that 1ca9f06 did not play. The history of the keys is still checked |
| Data may be set aside after a recovery, or when an eligible copy takes over | The check is new. The second excuse has since gone with its bug, and a lost write is still caught by the history |
| The operator may step in more often after restarts, and may forget a lost node | The product waits on purpose, where two histories look alike. The excuses are worked out from what was done to the machines, and each wait is a known issue |
| Broken rules must show one named violation | Stricter |
| A proof that was seen on a failing disk is not counted against the operator | Without this, 3 of 3,000 seeds stay down. In the two that were read, the power then failed before the proof was synced, so the wait is right |
| `split-brain` expects the abandoned side to stop | Stricter, and it still checks that this side kept its data |
| The checker places an idle read at once | That can only reject more histories, never accept more |
| The drills clear damaged files | One report for each folder that they spoiled |
| Random sickness seeds leave out tiny buffers | Still looser than asked. Ten such plans are expected failures, and two fail today |

## Replacements that came later

| Replacement | Verdict |
| --- | --- |
| Streams with long names are taken on a small disk, where the test expected `OOM` | Stricter: the same load and disk, with three copies of the stream added. The old behaviour remains during an upgrade, and has a script |
| The test of reserved seats first gives `app` its one sure seat | The same assertions, on a user who is past its share |
| A survivor that went back to its old files leads with no snapshot | The old story runs unchanged at protocol level 1 |
| Three tests of messages accept the message where they demanded a close | As strict: a gap with the subscriber left open still fails |
| The gateway's simulator excuses a close after the crash of a subscriber's only proven node | It follows the product, which cannot prove that nothing was missed. The changelog gives that cost |
| Two tests of clients that do not read send large transactions, since small ones no longer pile up | The same assertions. Each client still asks for 50 to 200 MB |
| The gateway's simulator excuses a close after a shard subscriber's primary has frozen for 4 s | It is a limit of the simulated map, and covers only the longest fifth of the harsh faults. The gap that the stricter check found has been fixed, so that check is no longer expected to fail |
| `quorate bench` keeps a redirected request's place in its backlog | No limit or count has changed. A request that the cluster does not serve in time still fails |
| The test of a repeat under `ONCE` waits for a restarted cluster to serve | The test was wrong, since the manual gives `INDOUBT` until then. The repeat must still get the first reply |

## Known issues that could not be reproduced

| Issue | Tried |
| --- | --- |
| Copies are dropped again after a partition heals, or a dead node goes unreported after a long cut | Nine cuts of 3 to 25 s among nine real nodes, each followed by a primary's pause, beside an earlier model tester's seven. The pause was always noticed within 2.1 s. No eviction followed in the 6 s after the three short cuts, or in three simulated cuts of 210 nodes |
| A one-way cut stops healthy shards on a saturated machine | Six `one-way` drills, of two cuts each, at 10,000 requests a second on two shared cores. The longest outage was 0.86 s |
| A seed that 1,500 nodes join through, and a kernel with no memory for io_uring | Not tried. One needs about 30 GB, and the other a kernel that is out of memory |

## Failures that were not explained

Both come from full runs of the tests on a machine that other work had saturated, and both are among the known issues.

- Under ThreadSanitizer, at a load average of over 60, five tests failed with timeouts, `INDOUBT` or `MOVED`: two of rotations under load, the rolling restart, reads of 20 MB at a replica, and a write after a primary was cut off. All pass on a quiet machine.
- At a load average of over 100, `winner-dies` served no read for 10 s after a primary and its heir were killed. The nodes' logs were lost. By the timeline, the third copy had most likely just been dropped as slow, which would make the wait right.
  Sixteen copies of that drill on 12 cores did not show it again, but eleven of them stalled healthy shards for 3 to 34 s.
  The simulator then played that drill 1,500 times, with the third copy or every node paused at random for up to 1 s at a time. In 555 the shard was already short before the first kill, and of the rest 21 stayed down.
  In all 21 the third copy had been dropped as slow, so it could lack acknowledged writes and the wait was right. The two whose reason was read were dropped for a plain silence, and not by the rule for stuttering. No shard stayed down beside a copy that was in sync or eligible.
