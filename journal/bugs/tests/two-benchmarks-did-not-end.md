# Two benchmarks had not ended at their time limits

**Found by** a model that ran them.

**How it showed.** `bench/migrate` had not copied values of 32 KB out of Quorate in two runs, and the `bytes-*` rows of `bench/compare` had not ended in three.

**Attempts.** Neither was reproduced, on four cores of a busy machine. `bench/migrate --row 32000 --megabytes 100` ran three times on 0.3.0 and once on later code. Each copy out of Quorate took under 2 s with its comparison.
One run of `bytes-string` with `--keys 500000` ended after 66 s. By default that row runs three times on each of three servers, so a limit of minutes may simply have been too short.

Nothing was changed, the cause is not known, and no test shows it.
