# `--until` took a local time for UTC

**How it showed.** A model tester set `TZ=JST-9`, and the time that `date` printed was read nine hours off.

**Cause.** Abseil knows only zones that have files, and falls back to UTC.

**Fix.** The C library gives the offset, as it does for `date`.

**Tests.** `Times.AreLocalByARuleInTzToo`.
