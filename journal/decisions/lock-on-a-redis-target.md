# A lock on a Redis or Valkey target

**Tools and operations:** Take the right to write from the target's other users, and fail at a failover without that lock.

## The problem

A migration found other writers by counting each command at the target. At a failover, each write of its own that was lost left room in the counts for a stray one, and the migration then undid a client's write.
[The bug's entry](../bugs/migration/migrations-lost-write-hides-a-stray-one.md) has three ways to count more exactly, and none worked. The manual said that Redis cannot refuse all clients but one, which was wrong: its ACLs can.

## The options

| Option | Verdict |
| --- | --- |
| Fail at every failover of the target | It is exact, but throws away hours of copying for an event that the manual promises to outlast. It is now the rule only where ACLs are denied |
| Write with `RESTORE-ASKING`, which no client sends | It does not cover deletions or the changes of large keys |
| Track the keys that change at each replica | A stray write to a key that the migration also wrote stays hidden |
| Disable the other users, as the study of losses proposed | Replicas and Sentinel log in as those users, so the target could no longer fail over |
| Take `@write` from the other users | Chosen |

Only the last option was built. It changes the users of a server that is not ours, so most of the code is about undoing it.

- The earlier rules stay on each server, in disabled users, so a killed command loses nothing.
- Only rules about commands are put back, and only if nobody has changed them. A whole saved user would bring back a password that was rotated during the migration.
- Sentinel saves a server's users at a failover, so a release saves them again.
- Flushes stay allowed, since the manual's step after a failed migration is to empty the target. The counts still see a flush, because the migration sends none.

## What went wrong

- The first version gave the migration's user every right. A test then showed a migration writing keys that its own login was denied, so that user now copies the login's rules.
- Redis 7.0 lists the same rights in a changing order. The first version took that for an operator's change, and left the user `default` unable to write.
- A model tester then showed that my mend for that, which ignored the order, left users without their writes from Redis 7.2 on, where the order decides. Only single commands are now sorted.
- The same tester found a loss. I had let the lock excuse deletions at a failover as expiries, and a user counted as locked once its rights were kept. A script that set the user again, as Ansible does, thus got a deletion past both checks. The excuse is gone, and each audit compares each user's present rules.

The counts stay beside the lock, since a restart or an operator can lift it. On Redis 7.0, taking a write command from a locked user leaves no trace, so the release gives that command back.
The rule has no Spin model. `tests/migration/test_target_lock.py` and `test_a_deletion_that_a_failover_lost_excuses_no_stray_one` failed on 0.3.1.
