# Older folders served old data, and overwrote intact copies

This covers fault 1, J1, J2 and D3, and the waits of the same rules: J9, J10, J39, D4 and `votes-one-dead-one-restarted`. Model testers found them on real processes, and the simulator found D3.

## How they showed

| | What happened |
| --- | --- |
| 1 | The three primaries' folders were put back from a clean stop, and started first. They renewed their old roll, served old values and overwrote six good copies |
| J1 | Of three voters, one had an older folder and one a damaged map. The deposed primary took over while the only current log was still loading |
| J2 | A replica's eviction was chosen unseen. After a power cut its two mates had older folders, and overwrote it |
| D3 | Folders were copied while a shard was short of copies. Put back, they served before the current copies started |
| J9, D4 | A stopped cluster of three voters lost one folder, and every shard waited for `recover` |
| J10 | An emptied node spoke for its lost folder only in its first run |
| J39 | A crash loop of candidates pushed the proof that the record named out of a list of 16 |
| One dead, one restarted | Two of three voters were up with whole folders, and could not renew the roll |

## Cause

A log that ends in a clean stop does hold all that its copy acknowledged. What was false was the *record* that still named that copy, because the voters had gone back too. Every model took the register
for granted, or allowed one older voter. And logs were compared only among the copies that the record named. The waits came from one margin having to guard everything.

## Fix

The rules are R1 to R4 in [the design](../../../docs/dev/design-restarts.md#older-folders). They come from an unlanded draft, with these changes.

- A record that is short of copies is compared with all of the shard's nodes, and the latest log leads, whether or not the record names it. That closes J2 and D3 (`DRAFT_R3_MEMBERS`).
- A voter whose folder is known to be bad no longer counts towards the margin (J1, `DRAFT_S13_OUTVOTED`). The draft's comparison protected only shards with no live copy.
- When every node has restarted and is back, such a voter counts after all, since each shard then protects itself.
- A seated run and enough receipts need no margin. A clean stop keeps its receipt while another seat has failed.
- Proofs of copies that marked their log for a claim are never dropped, and an entry shows the one that the record names (J39).
- A voter that loses its seat saves its map along with its emptied table. This was a suspicion from reading, and was not shown.

## Cost

- After a clean stop of the whole cluster, each shard waits for all its nodes, as it did after a power cut. After `kill -9` it does not.
- A shard that was short of a copy then waits for that copy's node too, until it is started or forgotten.
- If the margin needs a voter whose folder is known to be older or damaged, the roll waits until every node is back, or for `recover`.
- A cold start moves epochs on by about 10^10. Each node keeps a second small file in shared memory, and saves its map when it is admitted or slots move.

## What cannot be fixed

- A stopped cluster lacks a voter's folder that its margin needs (J9, D4). The first version let a plain majority renew the roll if every copy had restarted. A model tester then rolled a shard back with one older folder,
  one empty one, and a voter that had missed its replacement. That looks the same as J9 to the running nodes (`BREAK_S13_MARGIN`), so the relief was taken back, with its two stories.
- One of a shard's machines never returns from a power cut or a clean stop, or its emptied node has a new address (the rest of J9 and J10). That looks the same as two older folders and a third that is late: `BREAK_R3_EVERY`.
- Most nodes and a whole shard are put back, and the intact copy is on a node that those folders never knew as the shard's. That looks the same as a restart: `LIMIT_R3_STRANGER`. Its writes are set aside, with an alarm.

## Tests

`models/restore.pml`; `tests/sim/stories/older_folders_test.cpp`, where each rule is also broken in turn; a new fault in the mix of older folders; `tests/cluster/test_older_folders.py`.

Three stories of broken rules (`S13_margin`, `S13_by_seat`, `S13_doubtful`) needed witnesses and a power cut to reach their rule, since R1 and R2 now stop them sooner. The simulator's excuses for `RECOVER` follow the new rules.

Seed 1470 showed that a node outside the record must not lead with a full copy that its disk does not hold yet. Seed 3379 showed that a quorum with a bad folder must include every seat that is back,
or one older folder could make the voters forget a record. `test_older_folders.py` fails on 1ca9f06, but for its checks that a stopped cluster comes back.

A model tester then rolled every shard back with two older voters and a rack that had been cut off: its copies were live, knew nothing of their eviction, and counted as witnesses.
The first cure left two cases open, and [R5](running-copy-after-a-cold-renewal.md) has replaced it.
The same model tester found that a primary which lives through a cold renewal kept its tenure, so that its shard needed all its nodes even after `kill -9`. It now marks its record.

The first version waited for a dropped copy's node after every loss of power. An existing story showed that to be needless when the voters remember and a log has the tenure that dropped it.
