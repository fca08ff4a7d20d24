# A migration that woke late wiped a live Valkey target

**How it showed.** A model tester cut a migration off, migrated again elsewhere, and cut over. The first command returned, deleted 1,000 new keys and undid 1,000 changes.

**Cause.** After a break it swept the target, and its counts of writes started afresh. A tool that was only paused needed no break to write old changes.

**Fix.** Rule M4. Every write passes `Target::audited`, which after a break first rules out other writers. Writes in doubt count as made, so the counts outlast the break. A later migration closes an earlier one's connections, so a pause becomes a break. A marker key was no option, since the target must end with exactly the source's keys.

**Cost.** A Redis or Valkey target must allow `CLIENT SETNAME`, `LIST` and `KILL`. The manual always asked for every command there.

**Tests.** `test_a_migration_that_wakes_late_leaves_a_live_redis_target_alone`.
