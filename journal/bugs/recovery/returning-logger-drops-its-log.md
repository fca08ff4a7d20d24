# A logger dropped its log after a recovery

A model tester found it. A shard's primary was lost while its logger was off, and `recover` went back to a replica. The logger returned and dropped 1,000 acknowledged writes, with no backup and no problem. If no full copy was left, `recover` did not even name a live logger.

## Cause

Only a node's copy was told of recoveries, and only a copy could be set aside.

## Fix

Rule L7. The agent tells the tail of its shard's recoveries before any order that could end it. `TailSaver` pins an overruled tail, and the node saves its entries as an ordinary backup. Effects apply to any data, so that backup restores. `recover` names each node that has logged writes which its choice lacks.

Of the uses of `Map::recorded`, two were wrong: `forget` and the reclaiming of an address accepted a dead shard's logger, eligible copy or last replica. Both now ask `record_that_needs`. The others decide only who watches whom, who stops first, and which tombstones stay.

The switch `L7_saved`, `NeitherItNorTheLastReplicaIsForgottenWhileItsShardIsDown` and `test_a_logger_that_returns_after_a_recovery_saves_its_log_as_a_backup` show it.

## Cost and limits

A node logs for nobody and publishes no snapshot until its tail is saved. The backup has only the logged changes, and the shard itself still loses them, since they fit no surviving copy.
