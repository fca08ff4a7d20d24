# Similar records stopped a script

**Found by** two model testers. A script that read 20,000 JSON records, which differed only in a number, was stopped after a second. Valkey took under 100 ms.

**Cause.** Lua 5.1 interns every string, and hashes only about 32 of its bytes. So all the records shared one chain.

**Fix.** `lua/interning.cpp` takes the place of `luaS_newlstr` through the linker's `--wrap`, and hashes every byte of a long string. The tester's script now takes 17 ms.
The file has to declare the beginnings of two of Lua's inner records, and each new interpreter checks them. The other ways were to keep a patched copy of Lua in the project, or to fetch one in the build.

**Tests.** `ScriptTest.LongStringsThatDifferLittleTakeNoLongerThanOthers`, and `ALongStringThatIsMadeAgainOutlivesTheCollector` for the replacement itself.

**Cost.** `pairs` may visit keys of 32 bytes or more in another order than before. Lua promises no order.
A model tester showed what that costs: a script that used an encoded table as a set's member found 4 of its 100 members after an upgrade from 0.3.0.
The change stays. A table places its keys by the same hash, so the old order brings back the collisions for any script that indexes a table by such records. The manual and the changelog say to sort the keys.
