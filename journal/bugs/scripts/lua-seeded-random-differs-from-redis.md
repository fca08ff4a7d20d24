# A seeded math.random differed from Redis's

**Found by** two model testers. After `math.randomseed(rider)`, `math.random(100)` gave another number than Valkey's for 198 of 200 riders.

**Cause.** Lua's own functions use the C library's `rand`, and Redis uses the generator of `lrand48`.

**Fix.** Both functions now use that generator. The tester's script finds all 200 numbers equal to Valkey's.
The first fix called glibc's `lrand48`, which starts from zero. A model tester found that a node's first numbers were then near zero. The generator now starts as in Redis, which `test_a_new_node_draws_the_numbers_that_a_new_redis_draws` checks.

**Test.** `ScriptTest.ASeedGivesTheNumbersThatRedisGives`.

**Cost.** A seed gives other numbers than in 0.3.0. During an upgrade, a shard's numbers are those of its primary's release.
