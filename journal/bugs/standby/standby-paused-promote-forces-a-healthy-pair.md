# A late forced promotion hit a healthy pair

A model tester found it. `quorate promote --source-gone` was paused after it had found the source frozen. It woke after another run had forced, and the roles had been swapped back. It then forced again, and left hundreds of acknowledged writes behind.

## Cause

The force took a fresh survey, and was tied to nothing that the tool had seen when it decided.

## Fix

The forced `STOP` names the highest promise that the tool saw at its start, and nodes refuse it after any later one. Nodes of 0.3.0 ignore that. If the question was open for over 2 s, the tool also tries a hand-over again. A tool that is paused just after that check still forces a source that has only come back.

## Tests

See `test_a_late_yes_forces_no_healthy_pair` and the story `B6_late`.
