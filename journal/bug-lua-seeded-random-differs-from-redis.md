# A seeded math.random differed from Redis's

**Found by** two model testers. After `math.randomseed(rider)`, `math.random(100)` gave another number than Valkey's for 198 of 200 riders.

**Cause.** Lua's own functions use the C library's `rand`, and Redis uses the generator of `lrand48`.

**Fix.** Both functions now use `lrand48`. The tester's script finds all 200 numbers equal to Valkey's.

**Test.** `ScriptTest.ASeedGivesTheNumbersThatRedisGives`.

**Cost.** A seed gives other numbers than in 0.3.0. During an upgrade, a shard's numbers are those of its primary's release.
