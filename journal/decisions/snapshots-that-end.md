# A snapshot ends whatever is renamed or copied meanwhile

**Storage and restarts:** Make a snapshot end whatever is renamed meanwhile.

## The problem

`RENAME` and `COPY` of a large value send only the two names. A snapshot therefore sent the target again, from its start. Renaming a 44 MB hash back and forth every 0.1 s
kept every snapshot, backup and full copy from ending, and their files grew without bound.

## Options

These were judged by whether a workload could defeat them, not timed.

| Option | Outcome |
| --- | --- |
| Spell the value out in the stream | It ends, but each `RENAME` costs 44 MB on three copies |
| Go on walking under the new name, and send a target only if its source was not sent whole | It ends under `RENAME`. `COPY a b` and `COPY b a` in turn still replace each value before it is sent |
| Freeze a value whenever it is copied from one not yet sent | It ends, but each copy adds its size to the file while the source advances by one step |
| Send sources first, then their copies, and describe copies of copies in one step at the end | Chosen |

The last step takes time and memory in proportion to those values. So did the commands that made them, and they first get one more try in small steps.
Keys that a stopped script restores go in the last rank too, since a script can be stopped over and over.

## A relative

Applying `COPY` effects replaced values faster than the turn's end freed them, because 1 MB of log holds 6,000 of them. With 2 MB of data a node could not load under 3 GB.
The store now frees in pace with the heap's growth after each copy and each group of entries, whoever applies them.
