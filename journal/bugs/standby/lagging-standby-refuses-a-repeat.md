# A lagging standby says that a repeat did not run

**Found by** a model tester. It is open.

**How it showed.** A source acknowledged a write under `ONCE`, and the client repeated that write at the standby at once. About 197 of 200 repeats got `STANDBY`, which says that the write did not happen. The manual promises `INDOUBT` for a refused repeat. Release 0.3.0 answered `STANDBY` to all 200.

**Cause.** A standby knows a repeat only by its token, and the token had not yet arrived. `Repeats::may_lack_tokens` does not count `Gate::kStandby`.

**Attempt.** No code was tried. A standby cannot tell such a repeat from a first call, so it would have to answer `INDOUBT` to every `ONCE`. After a planned promotion the old source is a standby too, and the manual says that it answers `STANDBY`. A program that writes only under `ONCE`, and changes sides on that error, would then repeat its write at the old source for ever. A fix needs a way to keep both promises, such as asking the source for the token.

**Test.** The expected failure `lagging_standby_says_that_a_repeat_did_not_run`.
