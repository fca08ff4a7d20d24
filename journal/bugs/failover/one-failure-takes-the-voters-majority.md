# One host, or one voter beside a zone, took the voters' majority

**Found by** a model tester: with three hosts in two racks, one host held two of four seats, and its death stopped every shard. It was known already that a small roll had a bare majority left after a zone's loss.

**Cause.** Seating gave up when no seats could outlive a rack, and never tried hosts. Only rolls of over 24 seats got a margin.

**Fix.** Seating falls back to hosts. With three zones or more, it adds seats until a majority outlives any zone and one more voter.

**The first form** also seated spares. A model tester killed the six spares of a cluster of one shard, which then could not fail over. Only nodes with copies now get those seats, as `Zones.TheVotersOutliveAllSpares` checks.

**Cost.** A cluster of three shards or more in three zones has at least nine voters. So with three shards, the loss of five replicas at once now takes the majority. Both rules wait until every node knows level 4, because nodes of two releases would otherwise renew the roll back and forth. A small cluster with racks and no zones still has no voter to spare beyond a rack.

**Tests.** `Seating.OutweighsAHostAmongTwoRacksOnceEveryNodeWould`, `Zones.TheVotersOutliveThePrimariesZoneAndOneMoreNode` and `Zones.EvenlySpreadVotersOutliveAZoneAndOneMoreNode`.
