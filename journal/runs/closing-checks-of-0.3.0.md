# Closing checks of 0.3.0

A model tester ran these on 1e66e469, unless another commit is named. The machine was loaded to about three times its cores.

## Two bugs that were fixed

**A standby repeated old changes.** `simulate --followed --seed 9622000042` failed. Slots had moved from shard 0 to shard 3 and back, and a recovery of shard 0 then dropped the reader's place.
The shard could not order that place against its arrivals, so it referred the reader to shard 3, which sent its old changes again. On real processes, after two reshardings by data and a recovery from an older folder, 43 of 600 lists at the promoted standby had an element twice, in four runs of four.
Such a place is now a loss at once, and no list was wrong in four runs. The seed's plan is the test.

**A backup refused a new volume,** because of its `lost+found`. That name is now ignored.

## Earlier reproductions

Of 22 scripts for the faults of 0.2.1, 16 were right. Of 153 for bugs fixed before that, 143 were. A rehearsal on f3304217 turned up three more. Each was traced with an adapted copy.

| Scripts | Cause | The adapted copy |
| --- | --- | --- |
| A backup to a new volume | The bug was there | Fixed |
| Five of recoveries | `recover` needs `--gone` | Right |
| Three that need a full copy | The node now catches up from the log | Right, with more writes |
| Probes, and zones | They need `http-port` and `zone` | Right |
| Half a script at a migration's target | The target refuses clients | Every read was refused |
| `ONCE` with one copy in sync | A logger had the write | The write outlived the primary's disk |
| `PUBLISH` beside a short shard | Its set-up used that shard's hub, which is a known issue | Right |
| A storm of 6,000 TLS clients on P-384 | The saturated clients gave up on answers that had arrived, and only 45 to 375 got in | With a timeout for each step, all got in within 11 s, twice. 0.2.1 let 1,669 in. The unchanged script is right on P-256 |
| A hung journal | `quorate wait` once took over 40 s after repeated hangs. Not traced | Right, with waits of up to 20 s |
| 120 gateways at a busy shard | 169 `TRYAGAIN` in one run of nine. Not traced | Listed |
| A garbled last block | In one run of four, `recover` warned of the loss but blamed an older folder | Listed |
| 150 nodes on one starved core | In one run of two, two healthy nodes were FAIL, and a failover took 21 s | Listed |

All 23 scripts of the open bugs still showed their bugs, on a39eb5ec or later. Two need a build of 0.2.0 for that, and one had an outdated assertion.

## Simulators and models

| Run | Seeds | Failed |
| --- | --- | --- |
| `simulate`: five mixes with and without a feed, three scenarios, and 60 nodes | 7,380, and 5,280 on a39eb5ec | The feed above, and one shard that stayed down |
| `gateway_seeds` | 2,750, and 2,000 on a39eb5ec | Six needless sheddings and two needless closes |
| `message_seeds` | As many | One subscriber was deaf for 8 s |

All 286 quick cases of the models behaved as expected, and so did 39 of the 41 deep ones. Time ran out before the last two of `restart` had ended.

## Earlier releases and the manual

- The 33 tests of released files, of upgrades from the real 119f35b and of the operations page passed.
- 119f35b wrote 1,230 fresh keys of every type, under both values of `ack-after`. Its stopped and killed folders and its backups were opened ten times in all, and none of 1,887 answers differed.
- 21 nodes of 119f35b were upgraded three times at 10,000 operations a second, with another rack killed halfway each time. No write was lost and no read was stale. Gateways of both releases took 148,810 further writes with no error, and the worst outage was 0.51 s.
- On 7529cfae, the README's commands worked in a fresh clone, except that `make test` was not tried. On 1e66e469, so did the pages on operations, backups, incidents and the standby, from the installed package with TLS. Plain signals stood in for systemd.
