# A refused command changed a pair

A model tester found it. With a login that may not change users, `quorate unpair` said that nothing was changed but unpaired the source. `quorate standby` replaced one side's password, so a working pair broke at its next hand-over.

## Cause

Both tools met the refusal after their first change.

## Fix

Both check their rights first. A new password is added and passed on before the old one is removed. If `unpair` fails later, it says that it has unpaired.

## Tests

See `test_a_login_that_may_not_change_users_changes_nothing`.
