# The journal

Each entry gives one design decision: the problem, the options that were tried, their figures, and the reason for the choice. An entry describes the code of its day,
and [the design pages](../docs/dev/design.md) describe today's. [Records of runs](#records-of-runs) and [bugs](#bugs) come last.

## Failure detection and failover

| Entry | Decision |
| --- | --- |
| [a-rack-in-fewer-steps](a-rack-in-fewer-steps.md) | Treat a silent rack as one event, and cut the steps before its ballots |
| [couriers](couriers.md) | Send a host's checks and votes through one of its nodes |
| [processor-time-in-a-rack-loss](processor-time-in-a-rack-loss.md) | Cut the work that every node does for every failover |
| [bus-in-a-rack-loss](bus-in-a-rack-loss.md) | Cut the bus's traffic, in health and in a rack's loss |
| [knocking-once](knocking-once.md) | Try a suspect's port only once in each window |
| [jury-before-the-roll](jury-before-the-roll.md) | Ask eight voters about a doubtful suspicion before asking all |
| [a-failover-on-a-full-network](a-failover-on-a-full-network.md) | Keep candidates from outbidding each other, and probes from starving ballots |
| [a-cut-that-spreads](a-cut-that-spreads.md) | Do not let a primary that is being cut off delay its own replacement |
| [node-timeout](node-timeout.md) | Choose how long to wait for a silent node |
| [sockets-of-a-killed-node](sockets-of-a-killed-node.md) | Leave the freeing of memory to a second process |
| [a-primary-that-is-cut-off](a-primary-that-is-cut-off.md) | Have a primary that is cut off redirect its clients |
| [hand-over-votes-first](hand-over-votes-first.md) | Collect the votes before the primary drains |
| [routing-by-changes](routing-by-changes.md) | Send the data thread only what has changed |
| [rounds-through-a-coordinator](rounds-through-a-coordinator.md) | Put many shards' ballots in a few rounds |
| [a-budget-for-a-full-network](a-budget-for-a-full-network.md) | A budget for a full network |
| [a-zones-loss](a-zones-loss.md) | A zone's loss, and where a large failover's time goes |
| [each-voters-own-evidence](each-voters-own-evidence.md) | Each voter's own evidence |
| [a-zones-loss-on-real-servers](a-zones-loss-on-real-servers.md) | A zone's loss on real servers |

## Slow machines

| Entry | Decision |
| --- | --- |
| [slow-is-the-new-dead](slow-is-the-new-dead.md) | Judge a copy against its peers |
| [one-lost-packet](one-lost-packet.md) | Shorten TCP's wait before it sends again |
| [joiners-that-stall](joiners-that-stall.md) | Replace a joiner that makes no progress |
| [the-truce](the-truce.md) | Let lateness cause no more work |
| [judging-health-from-one-table](judging-health-from-one-table.md) | Judge copies from one table of evidence |

## The cluster's state

| Entry | Decision |
| --- | --- |
| [roll-as-differences](roll-as-differences.md) | Send a new roll's table as differences |
| [steward-without-authority](steward-without-authority.md) | Plan healing on one node that safety does not depend on |
| [few-hand-overs](few-hand-overs.md) | Spread primaries with the fewest hand-overs |
| [move-model](move-model.md) | Keep a staged move in the target's record |
| [discard-model](discard-model.md) | Model the discarding of a copy |
| [bus-replay-protection](bus-replay-protection.md) | Refuse replayed datagrams without a clock |
| [messages-that-grow](messages-that-grow.md) | Let messages and records gain fields |
| [settings-for-the-whole-cluster](settings-for-the-whole-cluster.md) | Spread settings, users and secrets to every node |
| [parts-of-the-agent](parts-of-the-agent.md) | Give each part of the agent only what it uses |
| [zones](zones.md) | Spread copies and voters over zones first |

## Replication and the request's path

| Entry | Decision |
| --- | --- |
| [stream-of-effects](stream-of-effects.md) | Replicate single-key effects, with snapshots woven in |
| [confirmed-and-durable](confirmed-and-durable.md) | Keep separate marks for confirmed and durable |
| [reads-take-a-round](reads-take-a-round.md) | Confirm reads by a round, not by a lease |
| [reads-at-replicas](reads-at-replicas.md) | Have replicas forward reads to the primary |
| [forming-batches](forming-batches.md) | Seal a round at once, or soon after the one in flight |
| [resting-between-rounds](resting-between-rounds.md) | Rest between rounds when clients are many |
| [one-acknowledgement-a-round](one-acknowledgement-a-round.md) | Report a sync with the next round where most clients read |
| [held-requests](held-requests.md) | Hold replies until confirmed, and requests until their slot is served |
| [repairing-a-deposed-primary](repairing-a-deposed-primary.md) | Fetch only the keys that its lost writes touched |
| [dispatch-path](dispatch-path.md) | Prepare a whole pipeline before running it |
| [large-requests-take-turns](large-requests-take-turns.md) | Let requests for large values take turns |
| [io-uring-and-epoll](io-uring-and-epoll.md) | Keep both ways of moving bytes |
| [tls-handshakes](tls-handshakes.md) | Acknowledge the end of a handshake at once |
| [typed-refusals](typed-refusals.md) | Give refusals and commands types, and judge a request by a list of checks |
| [calls-that-block-or-fail](calls-that-block-or-fail.md) | Keep calls that block or fail off the serving threads |
| [loggers](loggers.md) | Let a joiner sync writes during its full copy |
| [bulk-pacing](bulk-pacing.md) | Pace bulk data by the queue that it causes |
| [overload](overload.md) | Share time among users, and shed open loops |
| [io-threads](io-threads.md) | Let other threads make the system calls |
| [connection-storms](connection-storms.md) | Shake hands on other threads, latest first |
| [cost-of-a-round](cost-of-a-round.md) | What a round costs in pipelines of 8 |

## Storage and restarts

| Entry | Decision |
| --- | --- |
| [ring-before-the-log](ring-before-the-log.md) | Write each batch to shared memory first |
| [syncing-without-a-thread](syncing-without-a-thread.md) | Sync from the data thread, through io_uring |
| [bytes-past-the-cache](bytes-past-the-cache.md) | Let large reads and writes skip the page cache |
| [when-to-compact](when-to-compact.md) | Keep the log short only when that is cheap |
| [log-that-is-never-cut](log-that-is-never-cut.md) | Never truncate the log |
| [snapshots-that-end](snapshots-that-end.md) | Make a snapshot end whatever is renamed meanwhile |
| [loading-a-large-shard](loading-a-large-shard.md) | Load on one thread, and move the waiting off it |
| [restart-model](restart-model.md) | Model the rule for restarted copies first |
| [every-log-not-two](every-log-not-two.md) | Hear every copy after a power loss |
| [recovery-sets-aside](recovery-sets-aside.md) | Save what a recovery overrules |
| [sharing-a-machine](sharing-a-machine.md) | Assume little about a node's neighbours |
| [folders-prove-themselves](folders-prove-themselves.md) | Trust a folder by its seal and its beats |
| [ring-outlives-its-folder](ring-outlives-its-folder.md) | Encrypt the ring with a key in its folder |
| [threaded-loading](threaded-loading.md) | Interleave slots, and load them on threads |
| [absent-copies](absent-copies.md) | Keep the log for a copy that is away |
| [writing-less-to-the-disk](writing-less-to-the-disk.md) | The log is written over its own old files, in physical sectors |

## Keys, memory and commands

| Entry | Decision |
| --- | --- |
| [keyspace-table](keyspace-table.md) | Use linear hashing over buckets of one cache line |
| [bytes-per-key](bytes-per-key.md) | Use one allocation a key, and no index of expiry |
| [heap-that-moves-keys](heap-that-moves-keys.md) | Give the keyspace a heap that closes its gaps |
| [keyspace-globals](keyspace-globals.md) | Keep that heap thread-local |
| [sorted-set-order](sorted-set-order.md) | Keep the order in a B+tree, only while it is read |
| [geo-nearest-first](geo-nearest-first.md) | Search outward from the centre |
| [cursors](cursors.md) | Make cursors valid on every copy |
| [lua-sandbox](lua-sandbox.md) | Use stock Lua, in an interpreter that can be thrown away |
| [undo-log](undo-log.md) | Undo a request that the server stops |
| [libraries-in-a-move](libraries-in-a-move.md) | Let a move add libraries and overwrite none |
| [once-tokens](once-tokens.md) | Store a token as an ordinary key |
| [notifications-eviction-hot-keys](notifications-eviction-hot-keys.md) | Derive notifications from effects, and evict only named keys |
| [memory-that-others-take](memory-that-others-take.md) | Refuse to grow when the kernel has little memory left |
| [classic-messages](classic-messages.md) | Make a message an entry in its hub's stream |
| [below-three-copies-of-memory](below-three-copies-of-memory.md) | Two ways below three plain copies in memory |
| [memory-budget](memory-budget.md) | One memory budget |

## Gateways and clients

| Entry | Decision |
| --- | --- |
| [stuck-clients](stuck-clients.md) | Advise settings, and restart frozen nodes |
| [gateway](gateway.md) | Run a process beside the application that sends again |
| [stored-replies](stored-replies.md) | Store each write's reply in its shard |
| [gateway-forwarder](gateway-forwarder.md) | Split the forwarder, with one pure function that decides |
| [watch-by-version](watch-by-version.md) | Watch keys on the shared link |
| [gateway-take-over](gateway-take-over.md) | Pass a gateway's connections to its successor |
| [client-side-caching](client-side-caching.md) | Track reads on the shared link, and settle every doubt with a null |
| [gateway-detours](gateway-detours.md) | Go around a blocked path through another node |
| [gateway-pace](gateway-pace.md) | Gather the requests of a gateway's clients |
| [order-behind-oom](order-behind-oom.md) | The order of a gateway's requests behind OOM |
| [shedding-on-evidence](shedding-on-evidence.md) | Shedding only clients that ask again |
| [turns-in-order](turns-in-order.md) | A user's clients go in the order in which they came |

## Tools and operations

| Entry | Decision |
| --- | --- |
| [migration](migration.md) | Copy changed keys afresh, and replay only large ones |
| [restore-and-hand-overs](restore-and-hand-overs.md) | Send whole keys, so that they can be sent again |
| [http-on-the-client-port](http-on-the-client-port.md) | Serve HTTP on the client port |
| [service-unit](service-unit.md) | Report READY on listening, and wait by a separate command |
| [a-history-that-lasts](a-history-that-lasts.md) | Keep events in a file, and let a gateway name its client in a prefix |
| [monitor](monitor.md) | Filter commands at the node, and count a gateway's keys without waiting |
| [rolling-updates](rolling-updates.md) | Say when a node is ready, and when it may stop |
| [target-belongs-to-the-migration](target-belongs-to-the-migration.md) | Hold a migration's slots until the cut-over |
| [kubernetes](kubernetes.md) | Running under Kubernetes |
| [restore-to-a-moment](restore-to-a-moment.md) | Restoring to a moment: the times and the moves are marks in the stream |
| [standby](standby.md) | A standby cluster: the design |

## How it is tested

| Entry | Decision |
| --- | --- |
| [simulator](simulator.md) | Run the real protocol under seeded faults |
| [checking-from-outside](checking-from-outside.md) | Search each object's history |
| [load-generator](load-generator.md) | Check answers while generating load |
| [drills-that-can-fail](drills-that-can-fail.md) | Run the drills against broken servers |
| [strict-tests](strict-tests.md) | Restore eased checks, and keep failed seeds as plans |
| [manual-against-the-requirements](manual-against-the-requirements.md) | Settle each contradiction towards the stronger promise |
| [strict-drills](strict-drills.md) | Cut the drills' power under a drive that loses its cache |
| [checks-read-again](checks-read-again.md) | Take the excuses out of the sick drills and the gateway's simulator |
| [changed-tests-of-0.3.0](changed-tests-of-0.3.0.md) | A second reading of each test that 0.3.0 changed |
| [groundwork-of-0.3.0](groundwork-of-0.3.0.md) | Compile files together, drop protocol level 1, and part the manual |
| [rare-failures](rare-failures.md) | Tests that failed once in hundreds of runs |

## Records of runs

These say what was measured or found at one commit.

| Kind | Entries |
| --- | --- |
| Measurements | [first-version](first-version.md), [targets-at-56c292e](targets-at-56c292e.md), [scale-at-56c292e](scale-at-56c292e.md), [the-peak-on-real-machines](the-peak-on-real-machines.md), [figures-in-the-manual](figures-in-the-manual.md), [targets-of-0.3.0](targets-of-0.3.0.md) |
| Checks from outside | [independent-check-56c292e](independent-check-56c292e.md), [independent-check](independent-check.md), [checks-after-the-fixes](checks-after-the-fixes.md), [promises-checked-for-0.3.0](promises-checked-for-0.3.0.md) |
| Sweeps of the simulator | [clusters-that-stayed-down](clusters-that-stayed-down.md), [seeds-that-did-not-recover](seeds-that-did-not-recover.md) |
| Readings of the code | [assumptions-checked](assumptions-checked.md), [hunt-by-reading-commands](hunt-by-reading-commands.md), [hunt-by-reading-gateway](hunt-by-reading-gateway.md), [hunt-by-reading-io](hunt-by-reading-io.md), [hunt-by-reading-storage](hunt-by-reading-storage.md) |
| [cost-of-the-disk-fixes](cost-of-the-disk-fixes.md) | What the fixes for full and hung disks cost |
| [cost-of-the-fixes-of-0.3.1](cost-of-the-fixes-of-0.3.1.md) | What the fixes of 0.3.1 cost, on one shard and on 540 nodes |
| [scorecard-before](scorecard-before.txt), [scorecard-after](scorecard-after.txt) | The scorecard of health, before and after [the judging was rewritten](judging-health-from-one-table.md) |
| [closing-checks-of-0.3.0](closing-checks-of-0.3.0.md) | Earlier reproductions, new seeds, upgrades and the manual, and a standby that repeated old changes |
| [closing-checks-of-0.3.1](closing-checks-of-0.3.1.md) | The last checks of 0.3.1, with what was tried and what had no time |
| [tests-for-the-last-open-bugs](tests-for-the-last-open-bugs.md) | Which open bugs got an expected failure, and which could not be reproduced |
| [real-machines-for-0.3.0](real-machines-for-0.3.0.md) | What only real machines could say about 0.3.0 |

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. The open ones are among [the known issues](../docs/known-issues.md).

- [The side that a recovery left out went on taking writes](bug-abandoned-side-goes-on.md)
- [A copy was admitted just as it discarded its data](bug-admitted-as-it-discards.md)
- [A replica was admitted with seconds of work ahead of it](bug-admitted-before-it-has-applied.md)
- [Another client's refusal answered a repeat](bug-another-clients-refusal-answers-a-repeat.md)
- [The load tool timed out a few requests at a hand-over on a saturated machine](bug-bench-redirects-to-the-back.md)
- [Blocked clients waited for ever at a primary that was cut off](bug-blocked-clients-of-a-cut-off-primary.md)
- [A blocked path stalled a resharding](bug-blocked-path-stalls-a-move.md)
- [A gateway aborted transactions whose watched keys had not changed](bug-busy-shard-aborts-watch.md)
- [The check of promises misread two refusals](bug-check-of-promises-misread-two-refusals.md)
- [Clusters on one machine each took half of its memory](bug-clusters-outgrow-their-machine.md)
- [A command for every shard missed slots](bug-commands-for-every-shard.md)
- [A copy that catches up passed its memory](bug-copy-that-catches-up-passes-its-memory.md)
- [A gateway trusted a node that lagged behind its hub](bug-covering-node-lags-its-hub.md)
- [`quorate create` failed although the cluster had formed](bug-create-gives-up-on-a-busy-seed.md)
- [A gateway's subscribers missed messages, and stayed open](bug-cut-off-gateway-leaves-subscribers-open.md)
- [A migration ended with success while writes were missing](bug-cut-over-leaves-writes-behind.md)
- [Damage to the log was not named, and what lay behind it was deleted](bug-damage-is-not-named.md)
- [A dead shard that held nothing stopped a resharding](bug-dead-empty-shard.md)
- [A gateway's dead link held a popped element for 20 s](bug-dead-link-holds-a-popped-job.md)
- [A deletion passed a refused write at a gateway](bug-deletion-passes-a-refused-write.md)
- [A node led by a time that too few hosts backed](bug-disputed-time.md)
- [`quorate drain` said more than its node knew](bug-drain-trusts-an-old-map.md)
- [`quorate drill` reported lost writes where a node had refused a connection](bug-drill-takes-a-refused-connection-for-a-write.md)
- [Replicas that had every acknowledged write were not promoted](bug-dropped-replicas-are-not-promoted.md)
- [An earlier recovery stopped the later one](bug-earlier-recovery-bars-the-later.md)
- [A dropped replica was promoted only if its log proved itself complete](bug-eligible-only-with-a-complete-log.md)
- [An emptied node forgot that it stood for a lost folder](bug-emptied-node-forgets-its-birth.md)
- [After an `EVAL` that met a move, `EVALSHA` got `NOSCRIPT` through a gateway](bug-eval-at-a-move-is-misplaced.md)
- [A slot's epoch fell after the recovery of a lost roll](bug-epoch-falls-after-a-recovery.md)
- [A failover kept half of a request that changed several slots](bug-failover-splits-a-request.md)
- [A full copy of lone writes raised a false alarm of lost data](bug-false-alarm-of-a-full-copy.md)
- [A link that was opened with a stolen secret outlasted the secret](bug-false-link-outlasts-the-secret.md)
- [A write in doubt undid that of its connection's next user](bug-fence-of-another-user.md)
- [A flipped bit took back a vote, a map or a change of users](bug-flipped-bit-takes-a-save-back.md)
- [A primary outlived an admission that the voters had forgotten](bug-forgotten-admission.md)
- [A frozen primary's subscribers were counted twice](bug-frozen-primary-doubles-a-count.md)
- [One full shard kept scripts from running on the others](bug-full-shard-refuses-scripts.md)
- [A gateway admitted clients with no password after a lock-down](bug-gateway-admits-after-a-lock-down.md)
- [A gateway's confirmations and refusals did not fit the writes](bug-gateway-confirms-lost-write.md)
- [With TLS, a failover sent a gateway into a storm of handshakes](bug-gateway-dials-in-a-storm.md)
- [Faults of the gateway that stay open](bug-gateway-faults-that-stay.md)
- [A gateway stayed with a recovered cluster that served nothing](bug-gateway-follows-an-empty-recovery.md)
- [Large replies took a gateway past its memory, and held up its other clients](bug-gateway-large-replies.md)
- [Messages through a gateway overtook writes, or vanished](bug-gateway-messages.md)
- [A gateway missed a primary's death](bug-gateway-misses-a-primarys-death.md)
- [A gateway popped a job for a client that had gone](bug-gateway-misses-end-of-input.md)
- [A gateway that was given a password admitted anyone](bug-gateway-opens-cluster.md)
- [A gateway blamed healthy shards, and let one shard's trouble spread](bug-gateway-patience.md)
- [A gateway sent a harmful request again and again](bug-gateway-resends-poison.md)
- [A gateway's `SCAN` walked into slots that were closed](bug-gateway-scan-passes-the-gate.md)
- [Small faults of a gateway](bug-gateway-small-ones.md)
- [A gateway stayed with the nodes that a recovery had left out](bug-gateway-stays-with-barred-nodes.md)
- [A gateway trusted a former primary about a script](bug-gateway-trusts-a-former-primary-about-a-script.md)
- [A gateway undid its own script flush](bug-gateway-undoes-its-own-script-flush.md)
- [A gateway treated closing and blocked clients worse than a node does](bug-gateway-unlike-a-node.md)
- [A gathered reply passes a gateway's memory](bug-gathered-reply-passes-a-gateways-memory.md)
- [A node gave messages up in silence](bug-given-up-messages.md)
- [Good backups were refused, and a damaged one was not](bug-good-backup-refused.md)
- [A small hash whose values grew crashed every copy](bug-grown-hash.md)
- [Guards that tested something else](bug-guards-that-tested-something-else.md)
- [Requests that ran in part, or far past the limit of memory](bug-half-run-requests.md)
- [The rebalancer undid an operator's hand-over](bug-hand-over-is-undone.md)
- [With TLS links, nodes that started flooded each other with handshakes](bug-handshakes-pile-up.md)
- [A healthy shard stopped while the voters had no majority](bug-healthy-shard-waits-for-voters.md)
- [Reads fail while all of a shard's disks hang (open)](bug-hung-disks-stop-reads.md)
- [A hung ext4 journal stopped the data thread](bug-hung-journal-stops-reads.md)
- [`idle-timeout` closed the connections of `quorate user`](bug-idle-timeout-closes-a-tool.md)
- [A key that a listing showed gone came back](bug-key-seen-gone-comes-back.md)
- [A planned change lost messages when a node lagged](bug-lagging-nodes-lose-messages.md)
- [A lagging standby says that a repeat did not run](bug-lagging-standby-refuses-a-repeat.md)
- [Large replies delay a small write again](bug-large-replies-delay-a-small-write.md)
- [Large replies to writes took a gateway past its memory](bug-large-replies-of-writes.md)
- [Work on large values that was out of proportion](bug-large-values.md)
- [A node lost the last replies of a client that was still sending](bug-last-replies-lost-at-close.md)
- [After a recovery, a dead node's log vouched for an earlier one](bug-later-log-vouches-for-an-earlier.md)
- [A limit fell below what was in use](bug-limit-falls-below-use.md)
- [A request that was refused for an unconfirmed login could be overtaken](bug-login-refusal-is-overtaken.md)
- [A lone primary that was cut off kept its clients](bug-lone-primary-keeps-its-clients.md)
- [A long list kept a full copy from ending, and doubled its memory in a snapshot](bug-long-list-in-a-snapshot.md)
- [A write ran behind a refused one in a long pipeline](bug-long-pipeline-passes-refusal.md)
- [A node stopped if the kernel had no memory for a completion](bug-lost-completion-stops-the-node.md)
- [No node led after a restart on a network with a round trip of 2.4 s](bug-long-round-trip.md)
- [Lost packets cost healthy copies, and a lossy primary was replaced late](bug-lost-packets-cost-healthy-copies.md)
- [A roll that was lost as a range changed owner took the target's writes with it](bug-lost-roll-amid-a-hand-over.md)
- [Strict clients refused the manual's certificate authority](bug-manuals-authority-is-refused.md)
- [Messages from two nodes changed order, or were missed in silence](bug-messages-change-order.md)
- [A planned change lost messages when a node lagged](bug-lagging-nodes-lose-messages.md)
- [A live primary dropped messages in silence](bug-live-primary-drops-messages.md)
- [Messages were lost with their hub](bug-messages-lost-with-their-hub.md)
- [`migrate` exited with 0 after the target had lost a shard](bug-migrate-misses-a-recovered-target.md)
- [Migrate wrote to the target after it had sent the clients there, and ignored nohup](bug-migrate-writes-after-its-all-clear.md)
- [A move's source served a range again after the target had taken it](bug-move-two-owners.md)
- [A gateway's subscribers missed messages as they moved, and stayed open](bug-moving-subscribers-miss-messages.md)
- [A following backup read on across a recovery](bug-backup-crosses-a-recovery.md)
- [A new cluster changed its voters with no fault](bug-new-cluster-moves-its-seats.md)
- [Older folders won in cases that the nodes could tell apart](bug-older-folders-that-could-be-told.md)
- [Older folders served old data, and overwrote intact copies](bug-older-folders.md)
- [One user could take all of a node's connections](bug-one-user-fills-the-node.md)
- [A shard full of evictable keys refused writes](bug-oom-beside-a-full-cache.md)
- [Reads and deletions got OOM behind a refused write](bug-oom-refuses-reads.md)
- [Overload failed healthy nodes, and kept shards down](bug-overload.md)
- [A timer decided a publisher's order, and dropped other clients' messages](bug-overtaken-messages.md)
- [A node's own files filled its disk](bug-own-files-fill-the-disk.md)
- [Tools sent the password in the clear to nodes that want TLS](bug-password-in-the-clear.md)
- [After a restart of the cluster, a gateway gave up on a shard that had almost loaded](bug-pipeline-refused-by-a-loading-shard.md)
- [A planned stop and one death take a shard down](bug-planned-stop-loses-its-receipt.md)
- [A promotion split a pipeline at a gateway](bug-promotion-splits-a-gateways-pipeline.md)
- [One rack under two spellings](bug-rack-labels.md)
- [`recover` ignored slot moves, and forgot earlier recoveries](bug-recover-ignores-moves.md)
- [`recover` made nodes lead by one wrong clock](bug-recover-leads-by-a-disputed-clock.md)
- [`recover` took nodes for empty whose data it did not know](bug-recover-misses-survivors.md)
- [`recover` waited for ever for a snapshot](bug-recover-waits-for-a-commit-mark.md)
- [A recovered cluster did not come back from a clean stop](bug-recovered-cluster-waits-after-a-stop.md)
- [A gateway that refused MULTI ran the transaction's commands one by one](bug-refused-multi-lets-its-commands-run.md)
- [One client's refused read starved a gateway's other reads of the slot](bug-refused-read-starves-others.md)
- [On a full shard, one client's transaction got a gateway's other clients OOM](bug-refused-transaction-fails-other-clients.md)
- [A repeat under ONCE confirmed a write that one copy held](bug-reply-rests-on-one-copy.md)
- [Requests ran behind a withdrawn write](bug-requests-run-behind-a-withdrawn-write.md)
- [A message that was sent again looked an hour old](bug-resent-message-looks-an-hour-old.md)
- [`quorate reshard` said Done while the freed nodes held the roll](bug-reshard-done-before-the-roll.md)
- [Two more restarts took the time of one wrong clock](bug-restart-takes-one-wrong-clock.md)
- [The advised restore rolled back healthy slots, and a restore needed a new right](bug-restore-advice-and-rights.md)
- [A restore failed at a silent primary, and succeeded after a recovery](bug-restore-and-a-silent-or-recovered-shard.md)
- [A restore and a move waited for each other](bug-restore-and-move-wait-for-each-other.md)
- [A restore served half of its data, or deleted and then could not load](bug-restore-serves-half.md)
- [A restore reached further than it should](bug-restore-where-it-should-not.md)
- [Revocations that did not hold](bug-revocations-that-did-not-hold.md)
- [A ring kept values after its folder was deleted](bug-ring-outlives-its-folder.md)
- [A node removed another's ring, and let its own pile up](bug-rings-of-other-runs.md)
- [A running copy led on a record that the voters had forgotten](bug-running-copy-after-a-cold-renewal.md)
- [A direct client's scan or flush passed over a shard that was down](bug-scan-skips-a-dead-shard.md)
- [A direct client's scans missed keys after a move, and failed for good after a hand-over](bug-scans-by-an-old-map.md)
- [A script flush made a gateway say that a repeat had not run](bug-script-flush-aborts-a-repeat.md)
- [A script that subtracted an amount of 0 failed half way](bug-script-negative-zero.md)
- [Scripts that ended or held their node](bug-scripts-end-their-node.md)
- [Short drops made a large transfer start over for good](bug-short-drops-restart-a-transfer.md)
- [A short log took minutes to load](bug-short-log-loads-slowly.md)
- [`recover` at several survivors at once split them](bug-simultaneous-recoveries.md)
- [While one of three hosts was down, a slow clock dragged the cluster's time with it](bug-slow-clock-drags-the-cluster.md)
- [Slow disks stopped a moving range, or had it copied again](bug-slow-disks-in-a-move.md)
- [After a restart, one rack's slow clocks outvoted the right ones](bug-slow-rack-outvotes-right-clocks.md)
- [A gateway resumed seconds after a cut had ended](bug-slow-return-after-a-cut.md)
- [Small wrong answers](bug-small-wrong-answers.md)
- [Shared names made a snapshot several times its data](bug-snapshot-outgrows-its-data.md)
- [A source that restarted during a cut-over took writes again](bug-source-restart-lifts-the-fence.md)
- [A standby passed its memory limit when it copied a large slot again](bug-staged-slot-outside-budget.md)
- [A recurring slow read hid a hung disk, and kept a moving range stopped](bug-stalls-reset-every-wait.md)
- [Status and errors hid that the voters were gone](bug-status-before-the-voters-are-missed.md)
- [Status called a fenced cluster healthy](bug-status-hides-the-fence.md)
- [Stopping the spares after a shrink lost the roll](bug-stopped-spares-take-the-roll.md)
- [One user could read and forge another's stored replies](bug-stored-replies-are-not-private.md)
- [A replica that answered in bursts was never dropped](bug-stuttering-replica-stays.md)
- [The supervisor never restarted a node that froze just after its start](bug-supervisor-misses-an-early-freeze.md)
- [A survivor that missed its cluster's new id was stranded](bug-survivor-misses-the-new-id.md)
- [A survivor with whole files needed room to write them again](bug-survivor-needs-a-second-copy.md)
- [Four tools failed at a plain gateway in front of TLS nodes](bug-tools-fail-at-a-plain-gateway.md)
- [Small ways in which the tools misled](bug-tools-mislead.md)
- [A torn write took back acknowledged writes that shared its page](bug-torn-write-harms-synced-ones.md)
- [Half a transaction ran for lack of its script](bug-transaction-without-its-script.md)
- [Two nodes from one folder never settled](bug-two-nodes-from-one-folder.md)
- [Two tests failed on a busy machine](bug-two-tests-fail-on-a-busy-machine.md)
- [WAITAOF confirmed a write that had been refused](bug-waitaof-covers-refused-write.md)
- [A write in doubt overwrote its client's later write](bug-write-in-doubt-runs-late.md)
- [Heavy writes outran snapshots, full copies and moves](bug-writes-outrun-work-that-must-end.md)
- [One machine's wrong clock deleted its shard's keys](bug-wrong-clock.md)
- [A user with no right but XREAD missed entries at a gateway](bug-xread-only-user-misses-entries.md)
- [An empty node joined the wrong cluster](bug-empty-node-joins-a-stranger.md)
- [Delivery counts were lower after a migration](bug-migrate-lowers-delivery-counts.md)
- [Some refusals of migrate did not say where](bug-migrate-refusals-name-nothing.md)
- [A deleted user could run `status` and `recover` at a node that was cut off](bug-old-login-at-a-cut-off-node.md)
- [A stalled gateway's closed consumer took a job](bug-pop-for-a-closed-consumer.md)
- [`recover` made two sides that both took writes](bug-recover-makes-two-sides.md)
- [One user's subscribers took all of a gateway's links](bug-subscribers-take-every-link.md)
- [A full copy over unlike data nearly doubled a replica's memory](bug-full-copy-doubles-memory.md)
- [A name's answer was trusted at any age](bug-stale-names.md)
- [Brief stalls hid a sick machine](bug-brief-stalls-hide-a-sick-machine.md)
- [A backup took a minute to fail during a migration](bug-backup-is-slow-to-fail-during-a-migration.md)
- [The chart's guard believed a pod that was cut off](bug-chart-guard-believes-an-isolated-pod.md)
- [A rollback that the guard had stopped blocked later upgrades](bug-chart-refused-rollback-blocks-upgrades.md)
- [A drill took `OOM` for lost writes](bug-drill-takes-oom-for-lost-writes.md)
- [A feed dated writes by a clock that nothing had checked](bug-feed-dates-writes-by-an-unchecked-clock.md)
- [A delayed request could lift a fence if the user lacked `CLIENT`](bug-fence-is-lifted-without-the-right-to-client.md)
- [A full disk and a power cut leave a small shard waiting for `recover`](bug-full-disk-and-power-cut-need-a-recovery.md)
- [A primary handed over to a replica whose disk was full too](bug-full-primary-hands-over-to-a-full-replica.md)
- [A gateway forgot its scripts at a flush that was denied](bug-gateway-forgets-scripts-at-a-denied-flush.md)
- [A gateway guessed where a script was](bug-gateway-guesses-where-a-script-is.md)
- [A gateway ignored bans on the commands that it answers itself](bug-gateway-ignores-bans-on-its-own-commands.md)
- [A gateway's INFO miscounted keys while slots moved](bug-gateway-info-miscounts-moving-keys.md)
- [A gateway took 10 s to refuse a key that a migration held](bug-gateway-is-slow-to-refuse-a-held-key.md)
- [Through a gateway, a script found another shard's slot empty](bug-gateway-script-finds-a-slot-empty.md)
- [A gateway's slow log left out its own stall](bug-gateway-slow-log-omits-its-own-stall.md)
- [`KEYS` repeated a shard that the node had only followed](bug-keys-repeats-a-shard-that-was-only-followed.md)
- [Lua refused `[[` within a long string or comment](bug-lua-two-brackets-in-a-long-string.md)
- [A request's limits added up to more than the room](bug-memory-a-requests-limits-add-up-past-the-room.md)
- [A full node never loaded again in the same container](bug-memory-full-node-never-loads-again.md)
- [A load that had paused for memory outlasted its shard's data](bug-memory-paused-load-outlasts-its-data.md)
- [An undone request made a move or backup copy a large key whole](bug-memory-undone-request-doubles-a-large-key.md)
- [A migration never got ready with a TLS cluster that uses host names](bug-migration-dials-addresses-of-a-cluster-with-host-names.md)
- [A migration hung or crashed at a server that did not answer](bug-migration-recurses-at-a-silent-server.md)
- [A migration's lost write hides a stray one](bug-migrations-lost-write-hides-a-stray-one.md)
- [No alert fired while no node reached another](bug-no-alert-while-no-node-reaches-another.md)
- [A node cut a half-closed batch at a pop that needed no wait](bug-node-cuts-a-half-closed-batch.md)
- [Old shedding raised its alert again after a missed scrape](bug-old-shedding-alerts-again.md)
- [`ONCE` used up its token on a malformed command](bug-once-keeps-a-malformed-command.md)
- [`quorate user` spread one node's temporary rules](bug-one-nodes-rules-spread.md)
- [One pass over a huge value or a whole shard stalled that shard](bug-one-pass-stalls-a-shard.md)
- [A plan passed over the disk of a replica that answered late](bug-plan-passes-over-a-late-replica.md)
- [redis-py's deliberate repeat of a change of functions succeeded](bug-redis-py-repeats-a-change-of-functions.md)
- [`quorate reload` could not reach a node that had missed a rotation](bug-reload-cannot-reach-a-node-that-missed-a-rotation.md)
- [Slots went on moving to a shard that had lost a copy](bug-reshard-goes-on-onto-a-single-copy.md)
- [Two replicas outbid each other for ever beside very slow disks](bug-rivals-outbid-each-other-beside-slow-disks.md)
- [A scan by an old map missed a shard at an emptied node](bug-scan-at-an-emptied-node.md)
- [Scripts filled disks that already counted as full](bug-scripts-fill-full-disks.md)
- [A standby counted all due fields at each read](bug-standby-counts-due-fields-at-each-read.md)
- [A force was refused though the source took no writes](bug-standby-force-is-refused-though-the-source-takes-no-writes.md)
- [A former standby kept a restarted source waiting](bug-standby-former-standby-keeps-a-source-waiting.md)
- [A former standby followed a source that did not watch it](bug-standby-interrupted-return-to-an-earlier-standby.md)
- [A paused `quorate standby` took a newer pair's logins](bug-standby-late-pairing-takes-a-newer-pairs-logins.md)
- [An old source on 0.3.0 never stopped after an unpair](bug-standby-old-source-on-0.3.0-never-stops.md)
- [A partial force left a source writing that the tool could reach](bug-standby-partial-force-leaves-the-source-writing.md)
- [A resharding of a half-upgraded standby kept a replaced function](bug-standby-resharding-in-an-upgrade-keeps-a-function.md)
- [Two sources for one standby left a source that never stopped](bug-standby-two-sources-at-once.md)
- [A spare certificate that expired hid a failed renewal](bug-tls-spare-certificate-expires-later.md)
- [Two tools failed late at a cluster of 0.2.0](bug-tools-fail-late-at-a-cluster-of-0.2.0.md)
- [One wrong clock misdated its writes by 100 ms](bug-wrong-clock-misdates-writes.md)
- [Through a gateway, a script's `PUBLISH` counts nobody](bug-gateway-publish-counts-nobody-in-a-script.md)
- [A standby aborts each transaction that watches an expired key](bug-standby-aborts-a-watch-of-an-expired-key.md)
- [A standby listed a hash whose fields had all expired](bug-standby-lists-a-hash-whose-fields-are-all-due.md)

- [An ACL file that Valkey had saved was refused](bug-acl-file-of-valkey.md)
- [A shard that was added while the backup was away did not keep its log](bug-added-shard-is-not-followed.md)
- [The restore that `recover` advised restored nothing](bug-advised-restore-restores-nothing.md)
- [A following backup of a standby vouched for writes that it lacked](bug-backup-of-a-standby-vouches.md)
- [A following backup stopped for good after its authority was rotated](bug-backup-stops-at-a-new-authority.md)
- [A following backup stopped for good after its password was rotated](bug-backup-stops-at-a-new-password.md)
- [A `BCAST` cache missed a change while its user could not read the key](bug-bcast-misses-changes-after-a-rights-change.md)
- [A drain was called refused after it had begun](bug-begun-drain-is-refused.md)
- [A flush, a count or a load of functions by an old map left a shard out](bug-changes-by-an-old-map.md)
- [`CLIENT CACHING YES` was dropped or refused](bug-client-caching-choice-is-dropped.md)
- [One BITOP stopped its shard for a minute](bug-commands-one-bitop-stops-the-shard.md)
- [CONFIG GET with a million patterns stalled its shard](bug-config-get-stalls-the-shard.md)
- [A feed went on after its user had lost the right to it](bug-feed-outlives-its-right.md)
- [The marked fence could not be raised on a full Redis 7.0](bug-fence-fails-at-maxmemory.md)
- [FENCE fell after a recovery from restored folders](bug-fence-falls-after-restored-folders.md)
- [Folders that `cp` wrote over were served](bug-folders-put-back-in-place.md)
- [`PUBSUB NUMSUB` counted a subscriber to notifications once for each shard](bug-gateway-counts-a-subscriber-at-each-shard.md)
- [A gateway found no way round a blocked path, though nodes offered one](bug-gateway-detours-that-fail.md)
- [A gateway dropped the rest of a closed client's batch](bug-gateway-drops-a-closed-batch.md)
- [A gateway dropped a lone write whose client had closed right behind it](bug-gateway-drops-a-one-shot-write.md)
- [A gateway ended a wait with a null of its own, and ran what was behind it](bug-gateway-ends-a-wait-with-a-null.md)
- [A failover left a hole in the batch of a client that had closed its sending side](bug-gateway-failover-drops-a-half-closed-batch.md)
- [A gateway forgot a read that followed a write in one request](bug-gateway-forgets-a-read-after-a-write.md)
- [A client whose first `SUBSCRIBE` was refused never moved to a new gateway](bug-gateway-keeps-a-refused-subscriber.md)
- [Closed clients filled a gateway's seats](bug-gateway-keeps-closed-clients.md)
- [A large message to many subscribers took a gateway past its memory](bug-gateway-large-message-to-many-passes-its-memory.md)
- [A gateway did not track a script's undeclared keys](bug-gateway-misses-a-scripts-undeclared-key.md)
- [One request took a gateway past its memory](bug-gateway-one-request-passes-its-memory.md)
- [A gateway popped a job for a consumer that had closed less than 250 ms before](bug-gateway-pops-just-after-a-close.md)
- [A gateway's `PUBLISH` gave too low a count while a hub was slow](bug-gateway-publish-counts-too-few.md)
- [A refused `WATCH` spoiled later transactions, or failed to stop its own](bug-gateway-refused-watch.md)
- [A gateway ran a script that had been flushed, or had never run](bug-gateway-runs-a-flushed-script.md)
- [A gateway ran requests that were pipelined behind one that it had refused](bug-gateway-runs-a-pipeline-behind-a-refusal.md)
- [A write overtook a shed `DEL` of two slots](bug-gateway-shed-del-is-overtaken.md)
- [A gateway's subscriber missed messages at a hand-over](bug-gateway-subscriber-misses-messages-at-a-hand-over.md)
- [Subscriptions outgrew a gateway's memory](bug-gateway-subscriptions-outgrow-its-memory.md)
- [A gateway that reached no cluster replaced one that did](bug-gateway-take-over-by-a-stray.md)
- [A wide pattern heard one shard's notifications through a gateway](bug-gateway-wide-pattern-hears-one-shard.md)
- [A hub repeated a message whose origin it had forgotten](bug-hub-repeats-a-forgotten-origin.md)
- [A cut-over that woke late lifted a later one's fence](bug-late-cut-over-lifts-a-later-fence.md)
- [A `restore --match` that woke late overwrote later writes](bug-late-match-overwrites-later-writes.md)
- [A migration that woke late wiped a live Valkey target](bug-late-migration-wipes-a-live-target.md)
- [A restore that woke late wiped a finished one](bug-late-restore-wipes-a-later-one.md)
- [A logger's log was ignored after its primary restarted](bug-log-of-an-earlier-tenure-is-ignored.md)
- [A recovery of lost voters made a live logger drop its log](bug-lost-voters-cost-a-loggers-log.md)
- [A seeded math.random differed from Redis's](bug-lua-seeded-random-differs-from-redis.md)
- [Similar records stopped a script](bug-lua-similar-records-stop-a-script.md)
- [`restore --match` left no record in the history](bug-match-is-not-in-the-history.md)
- [`restore --match` left tokens that reported undone writes](bug-match-keeps-tokens-of-undone-writes.md)
- [`restore --match` of a large key stalled its shard](bug-match-of-a-large-key-stalls.md)
- [`restore --match` overfilled a shard](bug-match-overfills-a-shard.md)
- [`restore --match` refused to clear a flood](bug-match-refuses-to-clear-a-flood.md)
- [`restore --match` served half a slot](bug-match-serves-half-a-slot.md)
- [`restore --match` stopped halfway in an upgrade from 0.2.1](bug-match-stops-halfway-in-an-upgrade.md)
- [`restore --match` reported success across a recovery](bug-match-succeeds-across-a-recovery.md)
- [One command took a node past its share](bug-memory-one-command-takes-a-node-past-its-share.md)
- [Patterns escaped client-memory](bug-memory-patterns-escape-client-memory.md)
- [Pending entries grew a full shard](bug-memory-pending-entries-grow-a-full-shard.md)
- [Scripts grew a full shard until it died](bug-memory-scripts-grow-a-full-shard.md)
- [A migration deleted the only copy when its source restarted empty](bug-migration-deletes-the-only-copy.md)
- [A replayed `ZREMRANGEBYLEX` removed other members](bug-migration-replays-a-removal-by-name.md)
- [A migration replayed another database's writes](bug-migration-replays-another-database.md)
- [The machine that replaced a zone's only one got no copies](bug-new-machine-of-a-lost-zone.md)
- [A node popped for a consumer whose close had reached its machine](bug-node-pops-for-a-closed-consumer.md)
- [A shard stayed down beside two intact copies when its nodes had stopped in turn](bug-nodes-stop-in-turn.md)
- [A migration of 0.2.1 never got ready after an upgrade](bug-old-migration-takes-messages-for-flushes.md)
- [One publisher's channels arrive out of order (open)](bug-one-publishers-channels-arrive-out-of-order.md)
- [Changing a slot at once overfilled a small node, and stalled on deletions](bug-one-slot-at-once-costs-too-much.md)
- [The slow log showed a password in a mistaken command](bug-password-in-a-mistaken-command.md)
- [A paused gateway dropped a new subscriber's first message](bug-paused-gateway-drops-a-first-message.md)
- [A paused restore stopped expiry and eviction](bug-paused-restore-stops-expiry.md)
- [A pipeline overtook its refused flush](bug-pipeline-overtakes-a-refused-flush.md)
- [A resharding overfilled a shard that was loading](bug-plan-for-an-unmeasured-shard.md)
- [A resharding was planned on an old figure of free space](bug-plan-trusts-an-old-disk-figure.md)
- [A pop timed out although its list was never empty](bug-pop-times-out-beside-an-offer.md)
- [Pruning deleted the only copy of a lost shard](bug-pruning-deletes-a-lost-shards-only-copy.md)
- [A recovery that lost nothing moved the anchor](bug-recovery-moves-the-anchor.md)
- [`reload` reported success for a line that no longer applied](bug-reload-ignores-an-outranked-line.md)
- [A repeat under ONCE was told that it had not run](bug-repeat-is-called-not-run.md)
- [Repeating one `quorate user` command failed in the end](bug-repeated-rules-pile-up.md)
- [`reshard` at a cut-off node reported success](bug-reshard-at-a-cut-off-node.md)
- [Taking a resharding back was ignored](bug-reshard-is-not-taken-back.md)
- [A shard that restarted from a snapshot forgot that it was followed](bug-restart-forgets-that-it-is-followed.md)
- [A restore emptied the cluster, and then found its base pruned](bug-restore-finds-its-base-pruned.md)
- [A missing file moved a restore back in time](bug-restore-goes-back-past-a-missing-file.md)
- [A restore that was paused while it read its backup wiped a later one](bug-restore-is-numbered-too-late.md)
- [A restore wiped another cluster that had taken an address](bug-restore-wipes-another-cluster.md)
- [A logger dropped its log after a recovery](bug-returning-logger-drops-its-log.md)
- [Rotating the nodes' password gave `default` its rights back](bug-rotation-gives-rights-back.md)
- [A rule that began with `-h` printed the help and exited with 0](bug-rule-taken-for-help.md)
- [A scan's cursor failed at an heir that had held another shard](bug-scan-cursor-at-an-heir.md)
- [A power cut made a seal doubt its own folder](bug-seal-doubts-a-sound-folder.md)
- [A following backup with a slow clock dropped its last changes](bug-slow-clock-drops-last-changes.md)
- [A snapshot from before a cluster grew asked only its old keepers](bug-snapshot-asks-only-old-keepers.md)
- [A snapshot counted past the beat of a silent keeper](bug-snapshot-counts-past-its-keepers.md)
- [Two snapshots outvoted an intact copy that was slow to boot](bug-snapshots-outvote-a-slow-copy.md)
- [A source that restarted at a new address passed for a failover](bug-source-restart-at-a-new-address.md)
- [A confirmed `SPUBLISH` was lost while its subscriber stayed open](bug-spublish-is-lost-at-a-kill.md)
- [A user who may not send `STALEREADS` read a standby through a gateway](bug-stale-reads-without-the-right.md)
- [One shard that could not write stopped all the others](bug-standby-a-short-shard-stops-a-whole-promotion.md)
- [The advised swap replaced a live source unasked](bug-standby-advised-swap-replaces-a-live-source-unasked.md)
- [The side that was forced last could have the lower epochs](bug-standby-both-sides-forced-lowers-epochs.md)
- [A standby counted its keys without STALEREADS](bug-standby-counts-keys-without-stalereads.md)
- [An empty node at the lost source blocked a forced promotion](bug-standby-empty-node-at-the-lost-source-blocks-promotion.md)
- [Reads of a hash with due fields stopped a standby](bug-standby-expired-fields-stop-the-following.md)
- [An interrupted pairing left a source that never stopped](bug-standby-interrupted-pairing-leaves-a-source-that-never-stops.md)
- [An interrupted turning round could not be repeated](bug-standby-interrupted-turning-cannot-be-repeated.md)
- [One large value stopped a standby for good](bug-standby-large-value-stops-the-following-for-good.md)
- [An old source never stopped once its heir had moved on](bug-standby-old-source-never-stops-once-its-heir-has-a-new-standby.md)
- [One dead shard hid a promotion from the old source](bug-standby-old-source-never-stops-while-one-new-shard-is-down.md)
- [An old source that could not write never stopped](bug-standby-old-source-with-one-copy-never-stops.md)
- [A standby that was paired again became the source at a recovery](bug-standby-paired-again-becomes-the-source-at-a-recovery.md)
- [A late forced promotion hit a healthy pair](bug-standby-paused-promote-forces-a-healthy-pair.md)
- [A promotion called a diverged source its standby](bug-standby-promote-calls-a-diverged-source-its-standby.md)
- [A promotion failed at once during a failover](bug-standby-promote-fails-during-a-failover.md)
- [A promotion changed the code of a slot's function](bug-standby-promotion-changes-a-slots-function.md)
- [A promotion lost a loaded script](bug-standby-promotion-loses-a-loaded-script.md)
- [A recovered standby followed slots whose keys it lacked](bug-standby-recovered-shard-follows-slots-whose-keys-it-lacks.md)
- [A recovery brought an old role back](bug-standby-recovered-shard-gets-its-old-role-back.md)
- [A forced promotion hid the loss of confirmed writes](bug-standby-recovered-shard-is-promoted-without-confirmed-writes.md)
- [A refused command changed a pair](bug-standby-refused-tools-change-a-pair.md)
- [A tool with a slow clock broke a pair](bug-standby-repeated-with-a-slow-clock-breaks-the-pair.md)
- [A standby's resharding forgot who had a loaded script](bug-standby-resharding-forgets-who-has-a-loaded-script.md)
- [A standby's resharding mislaid a restore's hold](bug-standby-resharding-mislays-a-restores-hold.md)
- [An old source served just after it restarted](bug-standby-restarted-old-source-takes-writes.md)
- [A restarted shard served though its cluster had stopped](bug-standby-restarted-shard-serves-though-its-cluster-has-stopped.md)
- [Restarted copies waited beside one that had run on](bug-standby-two-restarted-copies-wait-beside-one-that-ran.md)
- [quorate up failed on a standby](bug-standby-up-fails-on-a-standby.md)
- [WAITSTANDBY confirmed a write that was set aside](bug-standby-waitstandby-confirms-a-discarded-write.md)
- [WAITSTANDBY gave 0 for good after a resharding](bug-standby-waitstandby-gives-0-for-good-after-a-resharding.md)
- [A subscriber and a cache were deaf behind a frozen or cut relay](bug-subscriber-and-cache-are-deaf-behind-a-relay.md)
- [A gateway's subscriber stayed open while its nodes were frozen](bug-subscriber-is-deaf-while-its-shard-is-frozen.md)
- [A subscriber stayed open and deaf for over 8 s](bug-subscriber-stays-deaf-after-a-late-frame.md)
- [Subscribers at an old source stayed open after a promotion](bug-subscribers-go-deaf-after-a-promotion.md)
- [A failover of a Valkey target hid a stray write](bug-target-failover-hides-a-stray-write.md)
- [A restart of a Valkey target hid stray writes](bug-target-restart-hides-stray-writes.md)
- [Unfinished TLS records passed the memory budget](bug-tls-unfinished-records-pass-the-memory-budget.md)
- [`--until` took a local time for UTC](bug-until-ignores-a-posix-zone.md)
- [A shard retired though a new goal named it, and `reshard` then hung](bug-wanted-shard-retires.md)
- [A consumer that found nothing failed a watch](bug-watch-and-an-idle-consumer.md)
- [Why three tests had errors at 2,000 requests a second](fixed-rate-timeouts.md)
- [The logger drill fills its shard in one burst again](logger-drills-filler.md)
- [A burst of large writes made a healthy primary hand over](bug-burst-hands-a-shard-over.md)
- [A gateway sent a shed repeat again and again for 30 s](bug-shed-repeat-is-resent-for-long.md)
- [A following backup without INFO dropped its last changes](bug-backup-without-info-drops-its-last-changes.md)
- [A burst from thousands of clients filled a full node's sockets](bug-burst-fills-a-full-nodes-sockets.md)
- [A busy shard said that it could not confirm that it leads](bug-busy-shard-cannot-confirm.md)
- [`CLIENT CACHING` differed from Valkey in two ways](bug-caching-choice-is-dropped.md)
- [The chart kept pods from restarting](bug-chart-keeps-pods-pending.md)
- [A release's memory could not be raised](bug-chart-memory-cannot-be-raised.md)
- [A rollback or an old `shrinkTo` removed pods that held shards](bug-chart-removes-undrained-pods.md)
- [A folder that was put back was admitted before it was sealed again](bug-copy-is-admitted-before-its-seal.md)
- [A delayed request lifted a later run's fence](bug-delayed-request-lifts-a-later-fence.md)
- [A shard went on serving old data after a node had exposed it](bug-exposed-shard-goes-on-serving.md)
- [A failover took up to 14 s when the replicas' zones were cut apart](bug-failover-across-a-cut-between-zones.md)
- [`FENCE` fell at a recovery, after hosts had once booted with fast clocks](bug-fence-falls-after-fast-clocks.md)
- [A flood of unfinished requests made a full node refuse other clients' writes](bug-flood-costs-others-their-writes.md)
- [redis-py's change of functions stopped at a restarted node](bug-function-load-stops-at-a-restarted-node.md)
- [redis-py's change of functions stopped half way after a growth](bug-function-load-stops-half-way.md)
- [The simulator says that a gateway closes a subscriber for nothing (open)](bug-gateway-closes-a-subscriber-for-nothing.md)
- [A gateway's `PUBSUB NUMPAT` counted a pattern at each shard](bug-gateway-counts-a-pattern-at-each-shard.md)
- [A gateway held invalidations behind another shard's reply](bug-gateway-holds-invalidations-behind-a-reply.md)
- [A client that subscribed again during an outage stayed open and deaf](bug-gateway-leaves-a-resubscribing-client-deaf.md)
- [A gateway's links kept the protocol level at which they began](bug-gateway-links-keep-an-old-level.md)
- [A gateway misjudged whether a script still existed](bug-gateway-misjudges-whether-a-script-exists.md)
- [A gateway passed on messages that nodes of level 2 had reordered](bug-gateway-passes-on-reordered-messages-at-level-2.md)
- [A gateway popped for a consumer that had left its Unix socket](bug-gateway-pops-for-a-consumer-on-a-unix-socket.md)
- [A gateway refused a subscriber that had since sent STALEREADS](bug-gateway-refuses-a-subscriber-after-stalereads.md)
- [A new source's gateway refused subscribers](bug-gateway-refuses-subscribers-after-a-promotion.md)
- [A gateway ran EVALSHA for a user who was denied it](bug-gateway-runs-a-denied-evalsha.md)
- [A gateway ran a new client's pipeline behind its first refusal](bug-gateway-runs-a-pipeline-behind-its-first-refusal.md)
- [A gateway shed the backlog of an outage while it shrank](bug-gateway-sheds-an-outages-backlog.md)
- [A transaction of messages spread a refusal to healthy shards](bug-gateway-spreads-a-refusal-by-messages.md)
- [A gateway's `SUNSUBSCRIBE` overtook its client's own message](bug-gateway-unsubscribe-overtakes-its-own-message.md)
- [Wide patterns took a link to every primary while notifications were off](bug-gateway-wide-patterns-take-a-link-to-every-primary.md)
- [A gateway whose password file hung did not exit](bug-gateway-with-a-hung-file-does-not-exit.md)
- [Sick copies that stay, and healthy ones that are dropped](bug-judging-errs-both-ways.md)
- [A logger's backup lacked jobs that nobody had popped](bug-logger-backup-lacks-waiting-jobs.md)
- [A logger dropped its log when snapshots had gone on without it](bug-logger-drops-its-log-after-snapshots.md)
- [After a power cut, a lone heir refused keys that it had shown](bug-lone-heir-hides-what-it-had-shown.md)
- [A shard stayed down beside two whole copies when its lone heir was lost](bug-lone-heir-leaves-no-eligible-copy.md)
- [A migration deleted the only copy when a restarted replica took over](bug-migration-trusts-a-restarted-replica.md)
- [No alert fired when no pod ran](bug-no-alert-when-no-pod-runs.md)
- [A node popped for a consumer that had closed before its pop was read](bug-node-pops-for-a-close-that-it-has-not-read.md)
- [`unfence` of 0.3.0 set the lag to 0](bug-old-unfence-turns-off-min-replicas.md)
- [One host, or one voter beside a zone, took the voters' majority](bug-one-failure-takes-the-voters-majority.md)
- [A cluster's only node stayed down after a power cut and `chown -R`](bug-only-node-stays-down-after-chown.md)
- [Each planned stop doubled a node's wait for admission](bug-planned-stops-lengthen-probation.md)
- [`PUBLISH` fails while its hub's shard takes no writes (open)](bug-publish-fails-while-one-shard-is-down.md)
- [`recover` gave the wrong reason in two cases](bug-recover-gives-the-wrong-reason.md)
- [A voter that refuted each FAIL put the roll's renewal off for good](bug-refuting-voter-puts-off-the-renewal.md)
- [A renewal of the roll interrupted an election on slow disks](bug-renewal-interrupts-a-slow-election.md)
- [A reset brought back a password that an earlier change had removed](bug-reset-brings-back-an-earlier-password.md)
- [A reset let any password in](bug-reset-lets-any-password-in.md)
- [A reset brought a password back at a node that was away](bug-reset-skips-a-node-that-is-away.md)
- [A resharding by data left a new shard with no slots](bug-reshard-by-data-leaves-a-shard-empty.md)
- [A resharding moved slots onto a single copy](bug-reshard-grows-onto-a-single-copy.md)
- [A plan missed a large key among small ones](bug-reshard-misses-a-large-key.md)
- [A shard stayed down beside its intact old primary](bug-restarted-heir-follows-the-primary-it-deposed.md)
- [One node that kept restarting stopped all rebalancing](bug-restarting-node-stops-rebalancing.md)
- [A restore that began during a failover wiped a later one](bug-restore-begun-during-a-failover.md)
- [A paused restore went on after two swaps of a pair](bug-restore-outlasts-two-swaps.md)
- [A restore that was paused across two reshardings wiped later writes](bug-restore-paused-across-two-reshardings.md)
- [A script announced a write that its node had refused](bug-script-publishes-behind-a-refused-write.md)
- [After a power cut, a shard waited for a copy with a full or slow disk](bug-shard-waits-for-a-full-or-slow-disk.md)
- [A slow copy was replaced by a spare of another zone](bug-slow-copy-is-replaced-from-another-zone.md)
- [A slow `rsync` of a running folder, put back in place, was served](bug-slow-copy-of-a-folder-is-served.md)
- [A copy with less memory took all of its shard's data](bug-smaller-copy-loads-past-its-memory.md)
- [Snapshots outvoted an intact copy that had joined after them](bug-snapshots-outvote-a-later-spare.md)
- [An old source accepted a subscriber that heard nothing](bug-standby-accepts-a-subscriber-that-hears-nothing.md)
- [A standby cannot copy a slot of over 1 GiB again](bug-standby-cannot-copy-a-huge-slot-again.md)
- [One dead shard barred a forced promotion, or the end of a stop](bug-standby-dead-shard-bars-a-promotion.md)
- [A dead shard of the source held up the copy of other slots](bug-standby-dead-source-shard-holds-up-a-copy.md)
- [A force that was declined left healthy shards stopped](bug-standby-declined-force-stops-healthy-shards.md)
- [Some reads at a standby still deleted all due fields each time](bug-standby-due-fields-slow-other-reads.md)
- [A forced generation followed the tool's clock](bug-standby-forced-epochs-follow-the-tools-clock.md)
- [A forced promotion changed a slot's function](bug-standby-forced-promotion-changes-a-slots-function.md)
- [A standby's gateway held a repeat under `ONCE` for its whole doubt time](bug-standby-gateway-holds-a-repeat.md)
- [A half-done restore kept a former source from turning round](bug-standby-half-done-restore-bars-turning-round.md)
- [An interrupted pairing with a used cluster could not be finished](bug-standby-interrupted-pairing-with-a-used-cluster.md)
- [A value of 400 MiB stalls a standby's source](bug-standby-large-value-stalls-its-source.md)
- [A paused `quorate standby` replaced a newer standby](bug-standby-late-lead-replaces-a-newer-standby.md)
- [A new `quorate standby` stopped a source of 0.3.0](bug-standby-new-tool-stops-a-source-of-0.3.0.md)
- [A partial force stopped the slots that it left out](bug-standby-partial-force-stops-other-slots.md)
- [A promotion that 0.3.0 forced left no rival](bug-standby-promotion-forced-on-0.3.0-has-no-rival.md)
- [A replica of a waiting source counted and listed its keys](bug-standby-replica-of-a-waiting-source-counts-keys.md)
- [A standby ran a PUBLISH that was queued before a swap](bug-standby-runs-a-queued-publish.md)
- [A spare ended the wait of a restarted source](bug-standby-spare-vouches-for-another-shard.md)
- [`STALEREADS` did not count behind a refused read](bug-standby-stalereads-behind-a-refusal.md)
- [A turning round could not be repeated once its backup was whole](bug-standby-turning-after-a-whole-backup-cannot-be-repeated.md)
- [Two pairings at once left a source that never stopped](bug-standby-two-pairings-at-once.md)
- [A half-upgraded standby brought back a replaced function](bug-standby-upgrade-brings-back-a-function.md)
- [A starved node was promoted, and stayed the primary](bug-starved-node-leads.md)
- [A starved primary ran no command at all](bug-starved-primary-runs-nothing.md)
- [Status was silent about replicas that no peer could dial](bug-status-is-silent-about-unreached-nodes.md)
- [systemd never heard that a node was ready](bug-systemd-ready-is-dropped.md)
- [A failover of a migration's target hid a stray deletion](bug-target-failover-hides-a-stray-deletion.md)
- [A name that ends in a dot matched no certificate](bug-tls-absolute-name.md)
- [A renewal with a spare expired certificate was refused](bug-tls-spare-expired-certificate.md)
- [A storm of TLS clients that never ended was the script's fault](bug-tls-storm-never-ends.md)
- [A transaction with a repeat overtook a shed write](bug-transaction-with-a-repeat-overtakes-a-shed-write.md)
- [A run's first save rewrote the only copy of the last one](bug-twin-file-rewrites-its-only-value.md)
- [Two benchmarks had not ended at their time limits](bug-two-benchmarks-did-not-end.md)
- [A clock that could not be checked kept shards down, or deadlines refused](bug-unchecked-clock-keeps-a-shard-down.md)
- [`quorate wait` took over 40 s after a disk had hung again and again](bug-wait-outlasts-a-hung-journal.md)
- [Open finds in scripts, older maps and pops](open-finds-in-scripts-and-older-maps.md)
- [Outages that were seen once, and two limits](outages-seen-once.md)
- [Waits beside an intact copy that stay](waits-that-stay.md)
- [A joining copy's full disk made its shard refuse writes](bug-joining-copy-counts-as-a-full-disk.md)
- [A shard evicted a script that was in use](bug-script-in-use-is-evicted.md)
- [A gateway said that a withdrawn repeat under `ONCE` did not run](bug-withdrawn-repeat-is-said-not-to-have-run.md)

## Prototypes

These were not landed, or were taken back. Each patch names the commit that it applies to.

- [draft-0.3.0](prototypes/draft-0.3.0.patch)
- [large-replies](prototypes/large-replies.patch)
- [firmer-brake](prototypes/firmer-brake.patch)
- [give-up-old-files](prototypes/give-up-old-files.patch)
- [seal-probe](prototypes/seal-probe.patch)
- [fewer-wake-ups](prototypes/fewer-wake-ups.patch)
- [io-thread-variants](prototypes/io-thread-variants.patch)
- [log-first-timing-only](prototypes/log-first-timing-only.patch)
- [no-probation-after-leaving](prototypes/no-probation-after-leaving.patch)
- [overload-mean-cost](prototypes/overload-mean-cost.patch)
- [parallel-load](prototypes/parallel-load.patch)
- [round-switches](prototypes/round-switches.patch)
- [turn-estimate](prototypes/turn-estimate.patch)
- [dictionary-values](prototypes/dictionary-values.patch)
- [disk-only-copy](prototypes/disk-only-copy.patch)
- [eight-byte-blocks](prototypes/eight-byte-blocks.patch)
- [held-bulletins](prototypes/held-bulletins.patch)
- [round-cost-switches](prototypes/round-cost-switches.patch)
- [common-lane](prototypes/common-lane.patch)
- [gateway-pops-watches-and-narrow-paths](prototypes/gateway-pops-watches-and-narrow-paths.patch)
- [judge-of-spare-feeds](prototypes/judge-of-spare-feeds.patch)
- [stalled-threads](prototypes/stalled-threads.patch)
- [stand-in-lanes](prototypes/stand-in-lanes.pml)
- [gateway-dates-a-half-close](prototypes/gateway-dates-a-half-close.patch)
- [impatient-storm](prototypes/impatient-storm.patch)
