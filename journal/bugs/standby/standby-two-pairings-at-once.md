# Two pairings at once left a source that never stopped

**Found by** a model tester.

**How it showed.** One of two runs of `quorate standby` was refused. Both sides took writes after the winner was forced.

**Cause.** The loser had already replaced the source's contact and login.

**Fix.** A run changes those only while the source's slots name its standby. A run that is paused between that check and its request still replaces the contact, and then says so. That part was [fixed later](standby-late-pairing-takes-a-newer-pairs-logins.md). An earlier version for the contact was tried, but a node raises every version that it is given. The contact must name its side. A run that is interrupted before the logins now leaves a paired source with no contact until it is run again.

**Test.** `test_standby_gaps.py`.
