# A migration replayed another database's writes

**How it showed.** A model tester pushed and popped in database 1, under the name of a large list of database 0. The target's list changed, and the migration exited with 0.

**Cause.** A stream that goes on from the backlog repeats no `SELECT`, and each connection assumed database 0.

**Fix.** The database is an optional part of `FeedPosition`, and a replay is built only from a known one. That alone would have ended replays for good at most sources, which never change their database. So the first large key that needs one makes the command begin a full synchronization, after which the primary names the database.

**Cost.** At most one more fork at the source for each connection of the feed.

**Tests.** `test_a_write_to_an_unnamed_database_is_not_replayed`. `test_a_source_with_a_replica_is_made_to_name_its_database_for_replays` guards the replays.
