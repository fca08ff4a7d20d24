# The order of a gateway's requests behind OOM

A model tester sent `SET k b; GET k; DEL k` through a gateway at `maxmemory`, and got `OOM`, the old value and 1. A node refuses all three, so that a retry keeps their order, and the promises say so. To a gateway, `OOM` was a final reply like any other, so the next write's `after` was satisfied. With one memory budget a large write can be refused where a small one fits, which makes this commoner.

| Option | Verdict |
| --- | --- |
| State the exception | A promise may not gain a condition |
| The node gives `OOM` to everything behind the stored reply | It no longer knows that write's keys, so deletions of other keys would fail, and those are the way out |
| The node refuses them as out of order, and the gateway decides | Chosen. A request that may pass costs one more round trip. A gateway of 0.2.1 simply sends them again |

The gateway uses a request's `last_word`, so one that is in doubt is cancelled first, and gets its real reply if it had run. A blocking command behind an `OOM` is refused whatever its keys are. `test_requests_behind_an_oom_get_what_a_node_gives` failed before. The simulator has no `OOM`, so the rule has no broken switch there.
