# Lua refused `[[` within a long string or comment

**Found by** a model tester. Valkey ran such a script, and here it did not compile.

**Cause.** The stock library is built with `LUA_COMPAT_LSTR`, which makes that an error. The check is in a static function, so the linker cannot replace it.

**Fix.** `lua/source_reader.cpp` gives the compiler such a string with equals signs in its brackets, which Lua does not check. The contents and line numbers stay the same.

**Test.** `ScriptTest.ALongStringOrCommentMayHoldTwoOpeningBrackets`.

**Cost.** A script's text is scanned once more when it is compiled.
