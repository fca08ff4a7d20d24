# Scripts that ended or held their node

**Found by** model testers. The tests are in `tests/unit/commands/script_limits_test.cpp`, and each failed before its fix.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `guards-script-crashes-every-copy` | `pairs` of a table whose metatable had a field `__frozen` crashed the node | That field marked the sandbox's read-only views | The mark is a light userdata, which no script can make |
| `review-coroutine-at-limit-ends-node` | A script that met its limit while it resumed a coroutine ended the process | Lua grows a coroutine's stack, and makes three error strings, while that thread has no error handler. The limits work by failing an allocation | `Sandbox::resume` grows the stack with the limits off, and the strings are made in advance. A panic function now names any such error before the node ends |
| `review-sparse-json-hangs-node` | `cjson.encode` of a sparse array took 2 GiB and never returned | The guard counted neither the `null` of each gap nor the six bytes of an escape | It counts both, by the library's own rule for which arrays are padded |
| `review-verbatim-format-breaks-shared-link` | A verbatim reply with the format `clé` was a byte too long | The format was cut to three characters, not bytes | It is cut to three bytes |
| J7 | A loop of `s < s` on 30 MB held the shard for 20 s | The clock was read every 100 instructions, whatever they cost | That count falls, down to 3, once a block of over 640 KiB has been allocated |
| J7 | A script that kept 60 MB alive was stopped at 128 MiB | Lua 5.1 lets garbage reach the size of the live data, and cannot collect inside an allocation | The sandbox collects before the next instruction once garbage has taken half of the room left |

**Costs.** A script that holds a block of many megabytes runs its instructions more slowly, and the interpreter is made afresh after one with a block of over 2.5 MiB.
One instruction that allocates over half of the room left can still be refused for garbage.

**Two bugs that the first fix made,** both found by a model tester, and each with a test that failed before its cure:

- `coroutine-loop-hangs-node`. Setting a hook restarts its count of instructions, so a loop that resumed a coroutine often was never checked, and hung its node. Each resume now reads the clock.
- `collection-overruns-lua-stack`. Inside a hook, Lua 5.1 lowers the frame's top, so a collection there could shrink the stack under a large frame. The sandbox now reserves a whole frame before it collects.

**Not kept.** A panic function that throws would save the node from unknown cases, but Lua's own `catch` would then leave a stale value on a coroutine's stack.
