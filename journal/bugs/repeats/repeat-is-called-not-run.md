# A repeat under ONCE was told that it had not run

A model tester found it. A write ran under `ONCE`, and was repeated behind a `SET` that got `OOM`. A gateway answered `OOM`, `EXECABORT` or `TRYAGAIN`, and a node did so inside `MULTI`. A client that believes those errors may charge again under a new token.

## Cause

Only the gate and shedding knew of repeats, and only of those that are alone in their request. Reading showed more paths: a transaction with a repeat and another write, a missing script, an unchecked clock, an unconfirmed login, and any refusal by a node or gateway that cannot see the token.

## Fix

The rule: an error may say that a `ONCE` did not run only if the slot's primary has found its token unused.

- At a node, `Repeats` sees each `ONCE` and `EXEC` at the dispatcher's two exits, and turns any refusal into `INDOUBT`. The refusal follows in the text, so a repeat at a standby now says why, and a gateway still sees an `OOM` in it. A lone repeat overtakes an `OOM`, as a read does.
- A gateway that would refuse a `ONCE` sends it with `REPEAT`, as shedding did, and gives its own error only if the shard says that it is none. Every other `TRYAGAIN` becomes `INDOUBT` in `Sender::give_up`.

`test_a_full_shard_never_says_that_a_repeat_did_not_run` and `test_a_repeat_is_in_doubt_while_nobody_can_look_for_its_token` show it.

A model tester then found two faults in that fix. A transaction of a repeat and a `PUBLISH` passed for a repeat, and published behind a refused write. It is now refused, also when it is shed, and so is one of a repeat and a read. And a gateway of 0.3.0 did not see the `OOM` inside `INDOUBT`, so later requests overtook. A link below protocol level 4 now gets the plain `OOM`, as it did before.

## Cost

While a shard has no primary in reach, a first `ONCE` gets `INDOUBT` where it got `TRYAGAIN`. A `ONCE` that a gateway refuses takes a round trip.
