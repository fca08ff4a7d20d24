# A plan missed a large key among small ones

**Found by** a model tester.

**How it showed.** A slot had 50,000 small keys and a list of 60 MB. A shrink took its target to 129% of `maxmemory`.

**Cause.** A slot's size was scaled up from about a thousand of its keys.

**Fix.** `QUORATE SIZES` measures every key, in steps of half a millisecond.

**Cost.** The answer takes longer where slots have over a thousand keys. A target still does not refuse a range that has grown since the plan.

**Test.** `test_a_slots_size_has_its_one_large_key_among_many_small_ones`.
