# A backup took a minute to fail during a migration

**Found by** a model.

**How it showed.** `quorate backup` of a migration's target was silent for a minute.

**Cause.** It took the refusal for a failover's, and waited four times for 15 s.

**Fix.** It fails at that refusal, and no longer repeats a shard after any lasting error.

**Test.** `test_a_backup_refuses_a_held_target_and_only_replace_restores_over_it` counts the backup's connections.
