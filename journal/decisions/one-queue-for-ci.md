# One queue for CI

**How it is tested:** Run all builds and suites in one queue, and give timed tests cores of their own.

## The problem

CI took 32 to 40 minutes on 32 cores, and four of its last ten runs for a landing had failed. It ran five phases in a row, each with 8 to 14 workers.
It mostly waited. Every twelfth test of `tests/cluster` took 297 s with one worker, and used 75 s of processor time. On two cores those 119 tests took 178 s with two workers, 112 s with four, and 194 s with four beside eight busy loops, and none failed.
Seven drills used 1.3 cores each. With about 4,600 runs of real processes, four refusals in ten need only one failure in 9,000. The failures that had been traced were healthy nodes dropped as slow, and all clusters synced to the disk on which the builds wrote.

## The options

| Question | Options | Choice |
| --- | --- | --- |
| What runs the queue? | pytest-xdist has a fixed number of like workers, and one environment for all its tests. ctest has costs and resource groups, but must know all tests before the builds, and cannot move a running job | A runner of our own, in `scripts/runner` |
| Where does an ordinary test run? | On one core, as first proposed, or in a pool. Under ThreadSanitizer a test averages 0.65 cores, but nine nodes start at once | A pool of all cores that no timed test owns |
| How do builds stay off a timed test's cores? | A fixed split leaves one side idle at the start and the other at the end. Control groups differ between machines | The runner moves the pool's threads whenever the pool changes |
| Which tests are timed? | Marks by hand go stale | Those that use the fixture `load` or read the clock, which are 67 of the 1,275 that a sanitizer runs. A mark covers the rest |
| What is the longest job? | By seconds alone, a job of four cores waited over a minute for one simulator, with three of four cores idle | The one with the most core-seconds |
| A process for each test? | pytest and a file system take about 0.5 s to start, which is 2,700 s for all tests | Short tests of one file share a start, for about 15 s |
| How is a missing include found? | On ten files and a busy machine, `-fsyntax-only` took 4.7 s a file, and a whole compilation with ThreadSanitizer 5.3 s | That build still compiles each file alone. The guess that a check of syntax would be cheap was wrong, since the time goes on headers |

Each job has ext4 on a sparse image in tmpfs, mounted with `discard`, so it holds only its live files. Plain tmpfs would have changed what seals see. Each job also has its own network and `/dev/shm`, so ports and rings cannot clash.

## How many cores a test gets

These runs were on four cores, under ThreadSanitizer.

| Tests | Cores each | Result |
| --- | --- | --- |
| 255 sampled tests, nearly all untimed | 0.75 of the pool | All passed. The untimed ones used 828 s of processor time in 1,282 s |
| 57 timed tests | 2 of their own | All passed, but nine used over 1.7 cores. So those with a load now get three |
| 7 tests whose names say `under_load` | 4 of their own | All passed, on 1.8 to 3.0 cores |

The two tests that were known to be unsteady, `test_reshard_grows_and_shrinks_under_load` and `test_the_password_rotates_under_load`, are in the last row. They use 2.0 to 2.7 cores, and had 2.3 on average before, shared with builds.

## The first whole runs

Both shared the machine with other work, which took about a fifth of it in the second. So neither gives a clean time.

The first was stopped after 600 s with 60 tests done, since the builds had reserved all cores. Now waiting tests may take half of what idle jobs reserve. In the second run that finished 1,800 tests beside the builds.

The second ran about 5,250 tests, and all but three simulators' jobs had ended after 1,560 s. It used 30,200 s of processor time, which is 16 minutes on 32 cores. Computing is over half of that:

| Work | Processor seconds |
| --- | --- |
| The plain programs, and the plain tests' build | 1,307 and 1,816 |
| The same under AddressSanitizer | 1,782 and 2,493 |
| The programs under ThreadSanitizer, each file alone | 2,898 |
| Release 0.3.1 | 1,243 |
| Lint and the models | 648 and 582 |
| Unit tests and simulators | About 2,500 |
| `tests/cluster` under AddressSanitizer, and under ThreadSanitizer | 4,242 and 5,526 |

A precompiled header of the 56 commonest library headers saved only 15% on two units, so it was left out.

Sanitized tests used 0.7 to 0.9 cores each, and had been given 0.75. So the pool was full: a simulator with 220 s of work took 968 s, and a primary under AddressSanitizer handed over in the middle of a test, probably because it was starved.
They now get 1.25 cores, and idle builds run half as many compilers. That choice puts steadiness before the 20 minutes.
`IO_THREADS=2` stays on six files. Those tests use 1.3 cores each, so all files would add about four minutes.

Timed tests used only a third of the cores that they owned, which is the price of their quiet. The 38 scripts of open bugs that are no races mostly use a tenth of a core, and gave the same verdicts on two cores.

## The eased checks

- `wait_identical` demands all copies. Three tests have a dead node, and now say so.
- The tests of pods are in CI. They took 13 to 29 s each.
- A failover at 2,000 single requests a second runs under each sanitizer. It needs 100 connections, since a reply can take over 12 ms there.
- The open bugs' seeds use `expect_failure`. Eleven of the twelve plans had silently stopped showing their bug. With 30 seeds each, six of those showed it again, one of them 14 times. So the test tries further seeds before it gives up.
  The twelfth plan showed its bug on 1 seed of 300, and the next change of timing ended that. It must now pass, and its bug has no test.
- The audit still allows `INDOUBT` after 2 s. A second model reviewed that: the gateway's rule is older than the judge's, the manual states it, and the judge needs both a shard that is down and another shard's request behind the write. Planted cases now check both conditions.
