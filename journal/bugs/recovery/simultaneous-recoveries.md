# `recover` at several survivors at once split them

**Found by** a model tester, as a script that runs on every surviving host would.

**How it showed.** Two or three survivors each made a new cluster, and one of them stopped another, which had a shard's only copy. A node that had been stopped so also accepted `recover`, and made yet another cluster of itself.

**Cause.** The node that is asked replaces the roll with no word to the others.

**Fix.** A node that has just had a recovery's roll call from a lower id does not replace the roll. If two count each other in, the higher has answered the lower's call, so it knows. A node that a recovery has left out refuses `RECOVER`.

**Cost.** For two node timeouts after a report at one node, a confirmation at another may be told to ask again, which `quorate recover` does.

**Tests.** `Recovery.OfSurvivorsThatAreToldToRecoverAtOnceOneActs` and `Recovery.TheSideThatARecoveryLeftOutStopsWhenItReachesASurvivor` fail without the fix.

## A survivor that froze

Another model tester froze a survivor during its confirmation's roll call, and recovered the others. The first finished its recovery when it woke, counted as the later, and stopped the live cluster.
A call that ends over a node timeout late now replaces no roll, and a recovery is dated from the start of its call. `Recovery.ASurvivorThatFreezesAmidARecoveryDoesNotFinishIt` fails without the fix.
