# A promotion that 0.3.0 forced left no rival

**Found by** a model, by reading.

**How it showed.** By the code, its old source would never stop once the upgraded new source had another standby.

**Cause.** The mark of a rival was a new field, which 0.3.0 had not stored.

**Fix.** A slot has a rival if its generation is above its last hand-over. The new field now says that the rival has gone.

**Test.** `PairingSteps.APromotionThatAnEarlierReleaseForcedStillDeposesItsRival`.
