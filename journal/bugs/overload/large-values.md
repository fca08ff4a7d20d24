# Work on large values that was out of proportion

**Found by** model testers. The tests are in `tests/unit/commands/large_value_test.cpp`, and each failed before its fix.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `review-repair-of-bitmap-hangs-node` | A deposed primary hung for minutes after 2,000 unconfirmed `SETBIT`s on a bitmap of 100 MB | To name the keys of its tail it applied each effect to an empty store, and so zeroed 100 MB each time | `StringEffect` reads such an effect without applying it. No other effect makes more than it holds |
| `review-one-long-member-fools-reshard` | `reshard` took a shard to 130% of `maxmemory` | A sorted set's size was its count times its newest member | It keeps a true sum, in bits that were padding |
| `commands-undo-of-lrem-stalls-the-shard` | Undoing an `LREM` of 4 million elements took 20 s | Each element was put back by a search from the list's end | One step rebuilds the part that was searched, and passes full chunks along whole |
| J31 | `LTRIM` or `XTRIM` in `MULTI` doubled a node's memory | The undo log copied what was trimmed | It takes the chunks and blocks themselves |
| J6 | One `ZUNIONSTORE` held its shard for a minute | Nothing bounded a command's time | Unions, intersections, differences and `SORT` count their steps, and are stopped and undone after 7 s of processor time, or at `script-time` inside a script. A transaction is checked between its commands |

**Cost.** Such a request that would have ended after more than 7 s now fails.

**Not changed.** `COPY`, `DUMP`, `KEYS` and other single passes over one value or the shard are not stopped. Their time follows the size of the data and cannot be multiplied by arguments.
A snapshot still describes a chain of `COPY`s of huge keys in one step, which is J31's other half and was never shown. Undoing a loop of `XADD MAXLEN` still leaves
the stream in small blocks on the primary, which costs memory until they are trimmed.
