# Each part of the agent gets only what it uses

**The cluster's state:** Give each part of the agent only what it uses.

## The problem

23 classes held one mutable `Context`, which was the clock, the map, the transport, the log and a set of flags. Eight files wrote the map, and
six wrote the node's own facts. `due()` read as a question and armed the timer, so the order of `&&` decided whether the agent woke. Messages
were offered to ten parts by `if constexpr`, so a handler with a wrong signature compiled and its messages vanished.

## Options

| Option | Verdict |
| --- | --- |
| Keep `Context`, and make most of it `const` | Every part would still depend on every folder. Not built |
| A smaller bundle of clock, map, outbox and log | Shorter constructors, but it hides who sends and who logs, and it would grow back. Not built |
| Pass each reference by itself | Chosen. The longest constructors take 13 arguments, and `parts.h` is the whole wiring on one page |
| Give each part a `next_deadline()` | Each timer would be stated twice, in the work and in the deadline, and the two could drift apart. Not built |
| Ask to be woken in each turn | Chosen. `turn()` may call `reached_or_wake`. Predicates are `const`, and can only call `reached` |

The map has one writer, the learner. The node's entry is collected from the owners of its facts.

## How it was checked

The renames kept the fingerprints of the 12 seeds compared with 56c292e, and the split kept those of 80. The first try at the split changed 69 of the 80:
two flags for "the map is unsaved" had become one ordered enum, which drew one more random number. The trace of packets showed it in a minute.

Making the predicates `const` moves wake-ups, so fingerprints could not check that step. 400 seeds and the stories did.

## What the simulator could not see

It posted all of a turn's orders together, and the node posts them singly. With `Settled` sent before its `View`, 1,500 seeds passed.
Each order and report now has its own delay, up to 40 ms in a third of the seeds, and the same mistake (`--break S2_view_first`) fails 3 of 300.

Perturbing every timer found one hidden dependency in the first 400 seeds. The time to suspect and the time between probes were separate
numbers, and with the first below the second a healthy cluster never stops suspecting. The first is now the second plus a wait.
