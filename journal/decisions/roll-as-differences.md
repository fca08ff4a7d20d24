# The roll's starting table, sent as differences

**The cluster's state:** Send a new roll's table as differences.

## Problem

A renewal must carry every shard's highest vote and highest accepted record from a quorum of the old voters to all the
new ones. Spelled out for 180 shards, that is about 25 KB a table (140 bytes a record) and 5 KB of seats. The driver would
take in 180 tables and send the merged one twice to 180 nodes: about 15 MB through one node, just after a rack loss,
against a budget of 1 MB/s. These sizes are arithmetic; the plain form was never built.

## Options

- **Whole tables over TCP.** Simple, but a second transport for the simulator to model, and still 15 MB.
- **A broadcast tree.** Spreads the bytes, but a dead relay that is not yet FAIL delays a whole branch, and the moment
  after a rack loss is when there are most of those.
- **Name the table by what both sides know.** Chosen.

## What makes it work

A voter may always act as if it had voted higher, so one round number stands for all the votes. And a chosen record
may stand in for any accepted one at or below its epoch, so a shard's entry is just an epoch: the *floor*. Only records
that were accepted and are not known to be chosen travel whole. They are rare. The renewal is then the differences from
the last roll, about 1.2 KB after a rack loss.

A first draft let a voter return a bare epoch for a record that it did not hold, and left the proposer to fetch the body by gossip.
That loses the record if its only holders die. So a node accepts a renewal, or adopts a roll, only once its map reaches
every floor, and an acceptor syncs that map first.

The same reasoning splits the disk state in two. The map (about 100 KB at 540 nodes) is written seldom. The table holds only rows that
the saved map has not overtaken, so the sync on a failover's path is a few KB.

## What the simulator found

A record can be chosen, then lost from every map by a cold start, and survive only as a pending record of the next roll.
If it was a new shard's first record, no node knew that the shard existed, and the steward made its only copy a spare. Pending
records now count as naming their nodes, and the steward settles them with a ballot that changes nothing.

## Folders known to be old

Each folder lists the runs that have used it. A restarted node that does not find its seat's run there, or has lost its
table, knows that its disk is old. Refusing to answer would block every cold start of a three-seat roll with one such folder.
Answering as usual would let two of them decide one. So its answer counts towards the total, but the others alone must meet every majority.

## Measured

In the simulator at 540 nodes, the busiest node sends 478 KB in the worst second of a rack loss, ballots and renewal included.
