# A replayed `ZREMRANGEBYLEX` removed other members

**How it showed.** A model tester ran it on a set with two scores during a migration. The target lacked 140 members and kept 151 removed ones.

**Cause.** Among unequal scores, what the command removes depends on the server's own structure.

**Fix.** The command is no longer replayed, so its key is copied again. The others on the list go by rank, score or value, or are replicated in an exact form.

**Cost.** Each such command costs a copy of its key.

**Tests.** `test_a_removal_by_name_among_unequal_scores_arrives_as_the_source_made_it`.
