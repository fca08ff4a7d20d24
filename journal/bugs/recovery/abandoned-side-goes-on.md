# The side that a recovery left out went on taking writes

A model tester found it by holding the manual against the requirements.

**How it showed.** Two racks of three were paused, and `recover` replaced their voters. They woke, and with the network whole both sides acknowledged writes for one slot, for good.

**Cause.** The new cluster id kept the old side out, but nothing told it so.

**Fix.** A recovery marks the entries of the nodes that it leaves out. A survivor answers any datagram of theirs with that news, and the node stops serving and voting. The idea is from an unlanded draft.
A survivor that has yet to hear of the new id can be FAIL too, hence the mark. The news is not saved, so an operator who regrets the recovery can stop the survivors and restart the others.

**Cost.** While the sides cannot reach each other both still take writes, and for a second or so afterwards.

**What that broke.** A model tester ran `recover` at one cut-off spare, which then stopped the whole healthy cluster. Survivors that serve no slot now stop no one,
and the error gives the way back. `Recovery.ARecoveredClusterThatServesNothingStopsNoOne` shows it. A mistaken recovery that does serve a slot still stops the other side.

**Tests.** `Recovery.TheSideThatARecoveryLeftOutStopsWhenItReachesASurvivor`. The `split-brain` drill expected both sides to go on. It now expects the old one to stop, and then goes back to it, so that its data is checked as before.
