# The history check searches per object, and the load keeps that search small

**How it is tested:** Search each object's history.

## The problem

The simulator shares its author's idea of what can go wrong, and leaves out sockets, threads, commands and disks. The
promises needed a second judge, written without sight of the server, that sees only what clients see.

Deciding linearizability is NP-complete, and failovers make it worse: a write whose reply was lost may take effect at
any later time, so it stays open for the rest of the history. With k of them on a list there are k! orders to rule out.
A check that gives up must count as a failure, so it must never give up on a good history.

## Options

These were weighed on paper, except where a figure is given.

| Option | Why not, or why |
| --- | --- |
| Export to Porcupine or Knossos | A second toolchain, and `quorate drill` could not ship in the one executable |
| Only workloads with a fast special check: unique appends, growing sets | No search, but no compare-and-set, expiry, pops or scripts either |
| A general search over long-lived keys | Blows up as feared: 20 open increments on one counter already have a million subsets |
| **A general search, with the load bounding it** | Chosen |

An object takes at most 5 open writes. After 3 unknown outcomes or 150 answers it is replaced, and from then on only
read. That leaves at most 326 orders of open writes at any point. Ledgers of unique entries, which need no search, take
the writes that time out in bulk during an outage, and so give the outage's length too.

The model is one small interpreter of commands, with a `pick(n)` wherever a server has a choice: which member SPOP takes,
and whether a key whose deadline falls inside the request has expired. A new workload is a line of patterns.

## What the first versions got wrong

- **Stale clients were too eager.** They went to the old primary the moment the new one had answered, all on the same
  tick and so on the same object, which the new primary had not yet changed. They now wait up to 500 ms and draw their
  own objects. Against Valkey 9.1, paused until its replica was promoted, the run before the change found 2 objects
  with no valid order and the run after it found 7.
- **One set of clients for all shards** was rejected before it was built: they all end up waiting on the dead shard, and
  "healthy shards keep serving" then measures the client. Each client keeps to one slot.
- **A jammed disk on the test machine** stalled `ack-after disk` clusters for 30 s, in two drills at the same moment, and
  looked like a bug. The drill now syncs a file of its own and reports such stalls. It still fails.

## Faults without hooks in the node

| Fault | Chosen | Passed over |
| --- | --- | --- |
| Network | A tun device per node and a relay thread in the drill | nftables and netem: two more tools, and netem is missing from some kernels. The relay also repeats packets seconds late. It costs about half a core at 3,000 requests a second |
| Disk, clock, power | A 150-line library, embedded in the executable and preloaded | seccomp notification cannot see the clock, which is read without a system call. Time namespaces leave the wall clock alone. A small tmpfs fills, but a preallocated file never notices |
| A stuck data thread | ptrace on that one thread | A debug command would have to ship |

## Can it fail?

The simulator's switches for breaking a safety rule were compiled into a real executable, once, and drilled.

| Drill | Broken rules that it caught |
| --- | --- |
| `random`, 40 s, one run for each of 43 switches | 10: `S1_async`, `S1_any`, `S4_highest`, `S5_apply`, `S5_cut`, `S5_diverged`, `S8_majority`, `S15_committed`, `S15_stop`, `S15_drop_first`. Two of them only as a failure to recover |
| `havoc`, six runs for each of 9 switches that `random` had missed | 5: `S9_in_sync`, `S14_any_log`, `S14_any_disk`, `S14_later_of_two`, `S14_mark` |

`random` caught no S14 rule, and could not have: it demands recovery, so it never makes a disk that must be refused.
That is why `havoc` exists. Three of the five were caught on one seed, so that seed was also run 16 times with nothing
broken, and passed.

The rest need races of microseconds, or are hidden by a second guard. `S1_read`, reads with no confirming round, also
survived a new client that reads writes in flight; the likely reason is that a primary with no recent round stops
executing before an heir can take over. So the drills are good at faults in the data path and its disks, and say little
about the ballot and roll rules. Those rest on the simulator and the models.

## What it found in the first builds

No lost write and no stale read. But:

- A `WATCH` that was refused with `MOVED` made the connection's next transaction return nil, on any slot. 7 of 32 scenarios hit it. Removed.
- With syncs of 500 ms and a dead rack, two heirs outbid each other for as long as the disks stayed slow. The same
  scenario now takes writes again after 2.0 s.
- A copy that joined a lone primary was never admitted.
- A rack that had been cut off for a minute still called the cluster `ok`.

Random faults ran for 152 minutes in all while the server was being written. The first 80 were muddied by the count of
voters, which took the announcement of a resharding for a ballot, and two of those runs failed on the jammed disk. The
last 72 passed. Left out of both figures are runs on a build that crashed at start, and four whose folders were deleted
by mistake while they ran.
