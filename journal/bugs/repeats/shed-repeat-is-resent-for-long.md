# A gateway sent a shed repeat again and again for 30 s

**Found by** the full CI, under ThreadSanitizer.

**How it showed.** Under a flood, a node answered a gateway's repeats under `ONCE` with about 9,000 `INDOUBT` a second, and their clients waited 30 s.

**Cause.** The fix that keeps a refusal from denying a repeat also reworded shedding. A gateway holds back only for shedding, and took the new error for a fault.

**Fix.** A gateway's link gets the plain refusal for shedding, as in 0.3.0. A gateway never passes that on for a `ONCE`.

**Test.** `test_a_repeat_under_once_is_never_shed[gateway]` failed five runs of five under ThreadSanitizer, and passed three of three with the fix.
