# Modelling a copy's discard

**The cluster's state:** Model the discarding of a copy.

## Problem

The simulator twice found a replica that discarded its data while a primary was admitting it, once in 6,500 seeds and once
in a million. Each fix added a guard to the exchange of Quit and Released. No model covered that exchange, so nothing showed
that the guards were now enough, or that each was needed.

## The model

`models/discard.pml` has one replica that the steward sends away and calls back, and two or three tenures whose claims are
chosen late or never. The property is that no chosen record has a discarded copy in sync. The code's reading passes, in
112,000 states, so the model found no third bug. Each guard is needed:

| Without | States to find the loss |
| --- | --- |
| Asking the primary at all | 15 |
| The primary waits for its open claims | 320 |
| The Quit carries the node's entry, which bars a later admission | 404 |
| Only the latest tenure's answer counts | 3,463 |
| Only the answer to the present Quit counts | 10,002 |
| The node cannot be called back while its order to discard is waiting | 11,640 |

The last row is the bug that took the simulator a million seeds. The model leaves out restarts, after which the copy is a
new one.
