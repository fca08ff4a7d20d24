# `restore --match` left tokens that reported undone writes

**How it showed.** A model tester placed holds under `ONCE`, and undid them with `--match 'hold:*'`. Every repeat then reported a hold that was gone.

**Cause.** A token does not name its keys, and the restore went only by names.

**Fix.** The request that changes a slot also appends its pattern to that slot's other tokens. A repeat names its keys itself, so it can tell whether the restore may have undone it, and then gets an error that says so.

| Option | Verdict |
| --- | --- |
| Store the keys in every token | Every `ONCE` would pay for it, and a script may write keys that it does not declare |
| Delete the later tokens | A script that also wrote a key outside the pattern would run twice |
| Spoil every token of the slot | Plain commands on other keys would lose their replies |

A token that was deleted, as by a flush, still comes back only if it matches.

**Cost.** The restore walks every key of each slot that it changes. A repeated script gets the error even if it touched no restored key. A node of 0.3.0 answers such a token with `WRONGTYPE`. Another tester showed that a primary of 0.3.0 still leaves false tokens, so the tool now needs `--force` there.

**Tests.** `test_no_repeat_reports_a_write_that_the_restore_has_undone`.
