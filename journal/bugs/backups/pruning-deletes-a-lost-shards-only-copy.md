# Pruning deleted the only copy of a lost shard

**How it showed.** A model tester left a shard down for longer than `--keep`, and recovered it empty. Within 5 s the following backup had removed that shard's data.

**Cause.** An old track went as soon as any newer one had its slots.

**Fix.** The tracks from before a recovery stay until the first track after it is as old as `--keep`.

**Tests.** `Moment.ATrackThatARecoveryEndedIsKeptForTheWholeSpanAfterThat`.
