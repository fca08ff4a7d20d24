# Scripts run on Debian's stock Lua, in an interpreter that can be thrown away

**Keys, memory and commands:** Use stock Lua, in an interpreter that can be thrown away.

## The problem

Redis patches its Lua (read-only tables, overflow fixes) and, when a script runs long, starts answering `BUSY` from inside
it. Neither suits us. We take libraries from Debian unpatched, and a data thread that is busy for long holds up every
reply of its shard. Scripts must also survive a failover, which Redis's script cache does not.

## Decisions

**Source is data; the interpreter is a cache.** Bodies are strings in the library slot. `EVALSHA` looks the hash up there
on every call, and a function is known by the hash of its library's code. So nothing has to tell the engine that
replication, a slot move or a restore changed the library, and the engine can be dropped between any two commands. That
one ability answers four problems: a script that was stopped, a changed `cjson` setting, too many compiled scripts, and
memory that a library has hoarded. The alternative was a cache with invalidation hooks in `apply`, and it was not built.

**A script that fails keeps its earlier writes, as in Redis.** At first so did one that the server stopped, which was a
mistake: see [undo-log.md](undo-log.md). What we must
prevent is a client *retrying* a failed script, so an error with a retryable code is reworded once the script has written.

**Lua's C++ build.** Errors are then exceptions, and destructors run in our own library functions. With the C build each
`std::string` alive across a `luaL_error` would leak.

## Where an instruction hook is not enough

These were found by reading the interpreter's behaviour against "no script outlasts its limit". Each is a case in
`script_test.cpp`.

| Way out | Answer |
| --- | --- |
| `pcall` in a loop catches the timeout | After the stop, the hook fires on every instruction |
| An `xpcall` handler runs inside the hook, where hooks are off | The stop is raised as a failed allocation, the one error that runs no handler |
| `('a'):rep(100):find(('a*'):rep(40) .. 'b')` never leaves C, and a long pattern overflows the C stack | Our own matcher, which counts steps and depth. A timer signal and a jump out of the library would have been shorter, and unsafe |
| A table that mentions another twice, 60 deep, given to `cjson.encode`, `cmsgpack.pack` or `return` | Each walks it under the limits; `cjson` is measured before it starts, as it allocates outside the interpreter |
| `string.rep('', 2e9)`, `table.sort`, `unpack`, `bit.tohex` with extreme arguments | Small guards around the originals |

The matcher is the largest cost, at about 300 lines. The differential test feeds it random patterns, which found its one
difference from Lua's: a back-reference to a position capture must fail to match, not raise.

Globals are read-only through an empty proxy table. That broke `pairs(os)`, which Valkey's suite caught; `pairs` now
walks a copy.

## What is still open

A single instruction or library call on a string of many megabytes is not interrupted, so the limit can be passed by some
tens of such calls. Lua 5.1 has no emergency collection, so garbage counts towards the memory limit.
