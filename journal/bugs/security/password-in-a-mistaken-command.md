# The slow log showed a password in a mistaken command

**Found by** two model testers, one for `ONCE` and one for a mistyped subcommand.

**How it showed.** With `slowlog-log-slower-than 0`, `ACL SETUSR trips >secret` and `ONCE token 60 AUTH secret` were shown whole. `ACL SETUSER >secret` made a user of that name, which the log showed.

**Cause.** Arguments were hidden only if the outermost command was known to take a secret.

**Fix.** `shown_arguments` shows only the words that it understands to be harmless. It hides all behind an unknown subcommand, and judges the command inside `ONCE` by itself. The other commands that hold a command hide it. No user is made whose name begins like a password rule. The first version missed `quorate user` and unknown verbs of `QUORATE`, as a model tester showed.

**Test.** `tests/cluster/test_hidden_secrets.py`.
