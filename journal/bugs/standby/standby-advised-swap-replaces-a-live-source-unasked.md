# The advised swap replaced a live source unasked

A model tester found it. A standby was retired, forced, unpaired and emptied. `quorate standby` refused to pair it again and advised swapping the addresses, which stopped and emptied the live source with no question.

## Cause

The tool took the later promotion to mean that the other side was a former source.

## Fix

An unpaired cluster that is empty can join its former source again. Turning an unpaired source round asks first, and the refusal says whose data each choice gives up.

## Tests

See `test_a_retired_standby_follows_again_and_the_source_is_not_replaced_unasked`.
