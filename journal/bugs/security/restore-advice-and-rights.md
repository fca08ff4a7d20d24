# The advised restore rolled back healthy slots, and a restore needed a new right

A model tester found both.

**How they showed.** A shard was lost during a resharding. The manual said to fill it with `restore --shard N`, which had to wait for the resharding's end, and then put back 491 keys that a healthy shard had given it meanwhile.
And an administrator who could restore under 1ca9f06 got `NOPERM` for `TIME`.

**Causes.** The advice named a shard, where what was lost is slots. The tool had begun to ask for the cluster's time, to leave out expired keys.

**Fix.** `recover` prints the restore command with the slots that it emptied, and the manual says to use it. `--shard` still means the slots that the shard has now, so the model tester's script, which follows the old advice, still shows them rolled back.
A user who may not ask for the time loads every key, and the nodes expire them. The sizes that such a restore checks then count expired keys too.

**Tests.** The last two of `tests/cluster/test_restore_guards.py` failed without the fixes.
