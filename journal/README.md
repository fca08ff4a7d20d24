# The journal

An entry describes the code of its day, and [the design pages](../docs/dev/design.md) describe today's code.
`journal/write-index` writes this page from the entries' first lines, so run it after you add an entry.

| Folder | Each entry has |
| --- | --- |
| [`decisions/`](#decisions) | One design decision: the problem, the options that were tried, their figures, and the reason for the choice. A line under the title gives its `**Subject:** decision` |
| [`runs/`](#runs) | What was measured or found at one commit |
| [`bugs/AREA/`](#bugs) | One bug: how it showed, its cause, its fix and its test. The open bugs are among [the known issues](../docs/known-issues.md) |
| [`prototypes/`](#prototypes) | Code that was not landed, or was taken back. The first line of a patch names the commit that it applies to |

## Decisions

### Failure detection and failover

- [A budget for a full network](decisions/a-budget-for-a-full-network.md). A budget for a full network.
- [A partition that arrives machine by machine](decisions/a-cut-that-spreads.md). Do not let a primary that is being cut off delay its own replacement.
- [A failover on a full network](decisions/a-failover-on-a-full-network.md). Keep candidates from outbidding each other, and probes from starving ballots.
- [A primary that is cut off redirects its clients to a replica](decisions/a-primary-that-is-cut-off.md). Have a primary that is cut off redirect its clients.
- [Failing a rack over in fewer steps](decisions/a-rack-in-fewer-steps.md). Treat a silent rack as one event, and cut the steps before its ballots.
- [A zone's loss on real servers](decisions/a-zones-loss-on-real-servers.md). A zone's loss on real servers.
- [A zone's loss, and where a large failover's time goes](decisions/a-zones-loss.md). A zone's loss, and where a large failover's time goes.
- [What the bus costs, in health and in a rack loss](decisions/bus-in-a-rack-loss.md). Cut the bus's traffic, in health and in a rack's loss.
- [One courier on each host](decisions/couriers.md). Send a host's checks and votes through one of its nodes.
- [Each voter's own evidence](decisions/each-voters-own-evidence.md). Each voter's own evidence.
- [A planned hand-over collects its votes before the primary drains](decisions/hand-over-votes-first.md). Collect the votes before the primary drains.
- [A doubtful suspicion goes to eight voters before it goes to all](decisions/jury-before-the-roll.md). Ask eight voters about a doubtful suspicion before asking all.
- [Why a killed rack was slower than a frozen one](decisions/knocking-once.md). Try a suspect's port only once in each window.
- [How long to wait for a silent node](decisions/node-timeout.md). Choose how long to wait for a silent node.
- [What every node does for every failover](decisions/processor-time-in-a-rack-loss.md). Cut the work that every node does for every failover.
- [Many ballots in one round](decisions/rounds-through-a-coordinator.md). Put many shards' ballots in a few rounds.
- [Routing by changes](decisions/routing-by-changes.md). Send the data thread only what has changed.
- [Closing a killed node's sockets before its memory is freed](decisions/sockets-of-a-killed-node.md). Leave the freeing of memory to a second process.

### Functions

- [Functions in moves](decisions/functions-in-moves.md). a move's target declines a range unless it has exactly the source's libraries.

### Gateways

- [One log for messages, and a gateway that listens once](decisions/one-log-for-messages.md). Carry all classic messages in one log, keep the cluster's subscriptions beside it, and let a gateway listen there once for each login.

### Gateways and clients

- [Client-side caching](decisions/client-side-caching.md). Track reads on the shared link, and settle every doubt with a null.
- [A gateway goes around a blocked path](decisions/gateway-detours.md). Go around a blocked path through another node.
- [Splitting the gateway's forwarder](decisions/gateway-forwarder.md). Split the forwarder, with one pure function that decides.
- [A gateway says whether its clients are independent](decisions/gateway-pace.md). Gather the requests of a gateway's clients.
- [Replacing a gateway, and rehearsing the peak](decisions/gateway-take-over.md). Pass a gateway's connections to its successor.
- [The gateway: how it sends again, and what it costs](decisions/gateway.md). Run a process beside the application that sends again.
- [The order of a gateway's requests behind OOM](decisions/order-behind-oom.md). The order of a gateway's requests behind OOM.
- [Shedding only clients that ask again](decisions/shedding-on-evidence.md). Shedding only clients that ask again.
- [Stored replies: how a shard recognises a gateway's re-sent write](decisions/stored-replies.md). Store each write's reply in its shard.
- [Clients that stay on a dead node are fixed by settings, and by restarting the node](decisions/stuck-clients.md). Advise settings, and restart frozen nodes.
- [A user's clients go in the order in which they came](decisions/turns-in-order.md). A user's clients go in the order in which they came.
- [WATCH as a version](decisions/watch-by-version.md). Watch keys on the shared link.

### How it is tested

- [The tests that changed for 0.3.0](decisions/changed-tests-of-0.3.0.md). A second reading of each test that 0.3.0 changed.
- [The history check searches per object, and the load keeps that search small](decisions/checking-from-outside.md). Search each object's history.
- [The replaced checks, read a second time](decisions/checks-read-again.md). Take the excuses out of the sick drills and the gateway's simulator.
- [Showing that the drills can fail](decisions/drills-that-can-fail.md). Run the drills against broken servers.
- [The groundwork of 0.3.0](decisions/groundwork-of-0.3.0.md). Compile files together, drop protocol level 1, and part the manual.
- [A load generator that checks its answers](decisions/load-generator.md). Check answers while generating load.
- [The manual against the requirements, and against itself](decisions/manual-against-the-requirements.md). Settle each contradiction towards the stronger promise.
- [One queue for CI](decisions/one-queue-for-ci.md). Run all builds and suites in one queue, and give timed tests cores of their own.
- [Tests that failed once in hundreds of runs](decisions/rare-failures.md). Tests that failed once in hundreds of runs.
- [The simulator: what it checks, and what it found](decisions/simulator.md). Run the real protocol under seeded faults.
- [The drills could not see a log that never syncs](decisions/strict-drills.md). Cut the drills' power under a drive that loses its cache.
- [Making eased checks strict again](decisions/strict-tests.md). Restore eased checks, and keep failed seeds as plans.

### Keys, memory and commands

- [Two ways below three plain copies in memory](decisions/below-three-copies-of-memory.md). Two ways below three plain copies in memory.
- [Bytes per key: one allocation, no expiry index, shared field names](decisions/bytes-per-key.md). Use one allocation a key, and no index of expiry.
- [Classic messages as entries of a stream](decisions/classic-messages.md). Make a message an entry in its hub's stream.
- [A scan's cursor works on every copy](decisions/cursors.md). Make cursors valid on every copy.
- [GEOSEARCH with COUNT works outward from the centre](decisions/geo-nearest-first.md). Search outward from the centre.
- [The keyspace has its own heap, on huge pages, and moves keys to close its gaps](decisions/heap-that-moves-keys.md). Give the keyspace a heap that closes its gaps.
- [The keyspace's heap stays a thread-local global](decisions/keyspace-globals.md). Keep that heap thread-local.
- [The keyspace's table: linear hashing over one-line buckets, with prefetching](decisions/keyspace-table.md). Use linear hashing over buckets of one cache line.
- [A move adds libraries, and overwrites none](decisions/libraries-in-a-move.md). Let a move add libraries and overwrite none.
- [Scripts run on Debian's stock Lua, in an interpreter that can be thrown away](decisions/lua-sandbox.md). Use stock Lua, in an interpreter that can be thrown away.
- [One memory budget](decisions/memory-budget.md). One memory budget.
- [Memory that others take](decisions/memory-that-others-take.md). Refuse to grow when the kernel has little memory left.
- [Notifications, eviction, hot keys and HyperLogLog](decisions/notifications-eviction-hot-keys.md). Derive notifications from effects, and evict only named keys.
- [A ONCE token is an ordinary string key](decisions/once-tokens.md). Store a token as an ordinary key.
- [Receive buffers are paid for before they grow](decisions/receive-buffers.md). A client's receive buffer is locked, counts at its full size, and grows only by what the budget has paid for.
- [A sorted set's order is a B+tree, kept only while someone reads it](decisions/sorted-set-order.md). Keep the order in a B+tree, only while it is read.
- [A request that the server stops is undone](decisions/undo-log.md). Undo a request that the server stops.

### Replication and the request's path

- [One pace for bulk data](decisions/bulk-pacing.md). Pace bulk data by the queue that it causes.
- [Calls that block or fail on a serving thread](decisions/calls-that-block-or-fail.md). Keep calls that block or fail off the serving threads.
- [Two marks: confirmed and durable](decisions/confirmed-and-durable.md). Keep separate marks for confirmed and durable.
- [Storms of connections](decisions/connection-storms.md). Shake hands on other threads, latest first.
- [What a round costs in pipelines of 8](decisions/cost-of-a-round.md). What a round costs in pipelines of 8.
- [The path of a request: where its time went](decisions/dispatch-path.md). Prepare a whole pipeline before running it.
- [A round is sealed at once, or after 250 µs while another is in flight](decisions/forming-batches.md). Seal a round at once, or soon after the one in flight.
- [Holding replies and requests](decisions/held-requests.md). Hold replies until confirmed, and requests until their slot is served.
- [Threads for the sockets of gateways and nodes](decisions/io-threads.md). Let other threads make the system calls.
- [io_uring, epoll, and two things that did not help](decisions/io-uring-and-epoll.md). Keep both ways of moving bytes.
- [Requests for large values take turns, and clients that do not read are shed](decisions/large-requests-take-turns.md). Let requests for large values take turns.
- [Laying a logger's log over an older copy](decisions/laying-a-loggers-log.md). Give a logger whole keys in marks that only a recovery reads.
- [Loggers: writing with one full copy](decisions/loggers.md). Let a joiner sync writes during its full copy.
- [Where most clients read, a follower reports its sync with the next round](decisions/one-acknowledgement-a-round.md). Report a sync with the next round where most clients read.
- [Shedding only the clients that waiting does not slow](decisions/overload.md). Share time among users, and shed open loops.
- [Reads at replicas: forwarding against a read index](decisions/reads-at-replicas.md). Have replicas forward reads to the primary.
- [Reads wait for a round; a lease would save about a tenth](decisions/reads-take-a-round.md). Confirm reads by a round, not by a lease.
- [A deposed primary repairs its memory, and leaves its disk alone](decisions/repairing-a-deposed-primary.md). Fetch only the keys that its lost writes touched.
- [A primary rests 0.65 ms between rounds when its clients are many](decisions/resting-between-rounds.md). Rest between rounds when clients are many.
- [The stream carries single-key effects, and a snapshot is woven into it](decisions/stream-of-effects.md). Replicate single-key effects, with snapshots woven in.
- [A TLS connection's first reply, and certificates that fail quietly](decisions/tls-handshakes.md). Acknowledge the end of a handshake at once.
- [Refusals and commands have types, and a request passes a list of checks](decisions/typed-refusals.md). Give refusals and commands types, and judge a request by a list of checks.

### Scripts

- [Marks for flushes of scripts](decisions/script-flushes.md). each shard stores a mark of its flushes, and takes a gateway's copy of a script only if the copy is newer, so a gateway asks nothing before an `EVALSHA`.

### Security

- [A gateway's own login](decisions/gateway-logins.md). a node takes a gateway's word for a client only with a login that has the right `gateway|for`, and no credential lets a gateway act as another user.

### Slow machines

- [Deputies on demand](decisions/deputies-on-demand.md). A late replica can be assisted by a deputy instead of being dropped. The fourteen rules are checked in Spin, and the feature is not built.
- [A joiner that makes no progress](decisions/joiners-that-stall.md). Replace a joiner that makes no progress.
- [Judging health from one table](decisions/judging-health-from-one-table.md). Judge copies from one table of evidence.
- [One lost packet](decisions/one-lost-packet.md). Shorten TCP's wait before it sends again.
- [Telling a sick machine from a busy one](decisions/slow-is-the-new-dead.md). Judge a copy against its peers.
- [The truce, and a budget for each host](decisions/the-truce.md). Let lateness cause no more work.

### Storage and restarts

- [Keeping the log for an absent copy, and when to replace it](decisions/absent-copies.md). Keep the log for a copy that is away.
- [Large reads and writes skip the page cache, and the files stay as they were](decisions/bytes-past-the-cache.md). Let large reads and writes skip the page cache.
- [After a power loss, hear every copy](decisions/every-log-not-two.md). Hear every copy after a power loss.
- [Folders prove themselves](decisions/folders-prove-themselves.md). Trust a folder by its seal and its beats.
- [A copy loads on one thread, with the waiting moved off it](decisions/loading-a-large-shard.md). Load on one thread, and move the waiting off it.
- [The log is never cut, and says whether damage is a torn tail](decisions/log-that-is-never-cut.md). Never truncate the log.
- [A recovery sets aside what it overrules, and tools check before they delete](decisions/recovery-sets-aside.md). Save what a recovery overrules.
- [Modelling S14 before building it](decisions/restart-model.md). Model the rule for restarted copies first.
- [A batch goes to a shared-memory ring before it is acknowledged, and is not synced](decisions/ring-before-the-log.md). Write each batch to shared memory first.
- [A ring that outlives its folder](decisions/ring-outlives-its-folder.md). Encrypt the ring with a key in its folder.
- [What a node may assume about its neighbours](decisions/sharing-a-machine.md). Assume little about a node's neighbours.
- [A snapshot ends whatever is renamed or copied meanwhile](decisions/snapshots-that-end.md). Make a snapshot end whatever is renamed meanwhile.
- [The data thread syncs the log through io_uring, into space that was zeroed beforehand](decisions/syncing-without-a-thread.md). Sync from the data thread, through io_uring.
- [Loading a node on threads](decisions/threaded-loading.md). Interleave slots, and load them on threads.
- [The log is short when that is cheap, and long when it is not](decisions/when-to-compact.md). Keep the log short only when that is cheap.
- [The log is written over its own old files, in physical sectors](decisions/writing-less-to-the-disk.md). The log is written over its own old files, in physical sectors.

### Subject

- [A restarted source waits](decisions/a-restarted-source-waits.md). A source that has restarted serves only on its standby's word or an operator's, and never after a timeout.
- [Epochs by time that has surely passed](decisions/epochs-by-time-that-has-surely-passed.md). In a recovered cluster, a restart raises the epochs by the clock only as far as its nodes have counted the time themselves.
- [No blocking pop after the end of input](decisions/no-pop-after-the-end-of-input.md). A blocking pop takes nothing once its client has closed the sending side, at a node and through a gateway.
- [Speaking only levels 4 and 5](decisions/one-protocol-below-the-newest.md). Release 0.4.0 speaks only its own protocol level and that of 0.3.1, and a stored roll of a lower level counts as level 4.
- [The real path of a request runs in the simulator](decisions/simulating-the-request-path.md). Real gateways and direct clients talk to nodes that run the real stream, dispatcher, checks, executor, copy, store and agent, under one seed.
- [A request with ONCE is in doubt until a primary has looked](decisions/typed-fates.md). Each request has a typed fate, which one exit in the node and one in the gateway turn into words.
- [What a receipt proves](decisions/what-a-receipt-proves.md). A receipt alone vouches for no folder, and counts only beside a running copy of every shard.

### The cluster's state

- [Refusing forged and replayed datagrams without a clock](decisions/bus-replay-protection.md). Refuse replayed datagrams without a clock.
- [Modelling a copy's discard](decisions/discard-model.md). Model the discarding of a copy.
- [Spreading primaries with the fewest hand-overs](decisions/few-hand-overs.md). Spread primaries with the fewest hand-overs.
- [Messages that can gain fields](decisions/messages-that-grow.md). Let messages and records gain fields.
- [The staged move lives in the target's record](decisions/move-model.md). Keep a staged move in the target's record.
- [Each part of the agent gets only what it uses](decisions/parts-of-the-agent.md). Give each part of the agent only what it uses.
- [The roll's starting table, sent as differences](decisions/roll-as-differences.md). Send a new roll's table as differences.
- [Settings, users and secrets for the whole cluster](decisions/settings-for-the-whole-cluster.md). Spread settings, users and secrets to every node.
- [Healing is planned by a steward with no authority](decisions/steward-without-authority.md). Plan healing on one node that safety does not depend on.
- [Zones above racks](decisions/zones.md). Spread copies and voters over zones first.

### Tools and operations

- [A history that lasts](decisions/a-history-that-lasts.md). Keep events in a file, and let a gateway name its client in a prefix.
- [Bounding the time of a restore](decisions/bounding-the-time-of-a-restore.md). Store how wrong each date may be, and cut a restore that much earlier.
- [Metrics and the status page share the client port](decisions/http-on-the-client-port.md). Serve HTTP on the client port.
- [Running under Kubernetes](decisions/kubernetes.md). Running under Kubernetes.
- [A lock on a Redis or Valkey target](decisions/lock-on-a-redis-target.md). Take the right to write from the target's other users, and fail at a failover without that lock.
- [Migrating: copy changed keys afresh, and replay only the large ones](decisions/migration.md). Copy changed keys afresh, and replay only large ones.
- [MONITOR, and a gateway's count of keys](decisions/monitor.md). Filter commands at the node, and count a gateway's keys without waiting.
- [A restore starts a shard again after a hand-over](decisions/restore-and-hand-overs.md). Send whole keys, so that they can be sent again.
- [Restoring to a moment: the times and the moves are marks in the stream](decisions/restore-to-a-moment.md). Restoring to a moment: the times and the moves are marks in the stream.
- [A rolling update that waited for `/ready` could destroy a shard](decisions/rolling-updates.md). Say when a node is ready, and when it may stop.
- [What the systemd unit does, and why a restart needs `quorate wait`](decisions/service-unit.md). Report READY on listening, and wait by a separate command.
- [A standby cluster](decisions/standby.md). A standby cluster: the design.
- [A migration's target was open to everyone](decisions/target-belongs-to-the-migration.md). Hold a migration's slots until the cut-over.

## Runs

- [The code's assumptions, read against their documentation](runs/assumptions-checked.md)
- [The checks after the last fixes](runs/checks-after-the-fixes.md)
- [Closing checks of 0.3.0](runs/closing-checks-of-0.3.0.md)
- [The closing checks of 0.3.1](runs/closing-checks-of-0.3.1.md)
- [Why simulated clusters stayed down](runs/clusters-that-stayed-down.md)
- [What the fixes for disks cost on the data path](runs/cost-of-the-disk-fixes.md)
- [What the fixes of 0.3.1 cost](runs/cost-of-the-fixes-of-0.3.1.md)
- [The manual's smaller figures, taken again](runs/figures-in-the-manual.md)
- [8e8a720, the version that later ones are measured against](runs/first-version.md)
- [Why three tests had errors at 2,000 requests a second](runs/fixed-rate-timeouts.md)
- [A hunt by reading: commands, serving and live changes](runs/hunt-by-reading-commands.md)
- [A hunt by reading: the gateway, the links and the new rules](runs/hunt-by-reading-gateway.md)
- [A hunt by reading: io_uring, TLS and the last changes](runs/hunt-by-reading-io.md)
- [A hunt by reading: storage, and the tools that move data](runs/hunt-by-reading-storage.md)
- [The independent check of 56c292e](runs/independent-check-56c292e.md)
- [The independent check](runs/independent-check.md)
- [The logger drill fills its shard in one burst again](runs/logger-drills-filler.md)
- [Open finds in scripts, older maps and pops](runs/open-finds-in-scripts-and-older-maps.md)
- [Outages that were seen once, and two limits](runs/outages-seen-once.md)
- [Every promise, checked for 0.3.0](runs/promises-checked-for-0.3.0.md)
- [What only real machines could say about 0.3.0](runs/real-machines-for-0.3.0.md)
- [What 56c292e measured at scale](runs/scale-at-56c292e.md)
- [scorecard-after](runs/scorecard-after.txt)
- [scorecard-before](runs/scorecard-before.txt)
- [Seeds that did not recover](runs/seeds-that-did-not-recover.md)
- [What 56c292e met and missed](runs/targets-at-56c292e.md)
- [The targets of 0.3.0, and their results](runs/targets-of-0.3.0.md)
- [Tests for the open bugs that had none](runs/tests-for-the-last-open-bugs.md)
- [The peak on real machines](runs/the-peak-on-real-machines.md)
- [Waits beside an intact copy that stay](runs/waits-that-stay.md)
- [Where the time goes at the peak, on 0.3.1](runs/where-the-time-goes-at-0.3.1.md)

## Bugs

### Backups

- [The restore that `recover` advised restored nothing](bugs/backups/advised-restore-restores-nothing.md)
- [A following backup read on across a recovery](bugs/backups/backup-crosses-a-recovery.md)
- [A following backup without INFO dropped its last changes](bugs/backups/backup-without-info-drops-its-last-changes.md)
- [Good backups were refused, and a damaged one was not](bugs/backups/good-backup-refused.md)
- [A `restore --match` that woke late overwrote later writes](bugs/backups/late-match-overwrites-later-writes.md)
- [A restore that woke late wiped a finished one](bugs/backups/late-restore-wipes-a-later-one.md)
- [A logger's backup lacked jobs that nobody had popped](bugs/backups/logger-backup-lacks-waiting-jobs.md)
- [`restore --match` left no record in the history](bugs/backups/match-is-not-in-the-history.md)
- [`restore --match` left tokens that reported undone writes](bugs/backups/match-keeps-tokens-of-undone-writes.md)
- [`restore --match` of a large key stalled its shard](bugs/backups/match-of-a-large-key-stalls.md)
- [`restore --match` overfilled a shard](bugs/backups/match-overfills-a-shard.md)
- [`restore --match` refused to clear a flood](bugs/backups/match-refuses-to-clear-a-flood.md)
- [`restore --match` served half a slot](bugs/backups/match-serves-half-a-slot.md)
- [`restore --match` stopped halfway in an upgrade from 0.2.1](bugs/backups/match-stops-halfway-in-an-upgrade.md)
- [`restore --match` reported success across a recovery](bugs/backups/match-succeeds-across-a-recovery.md)
- [A paused restore stopped expiry and eviction](bugs/backups/paused-restore-stops-expiry.md)
- [Pruning deleted the only copy of a lost shard](bugs/backups/pruning-deletes-a-lost-shards-only-copy.md)
- [A restore failed at a silent primary, and succeeded after a recovery](bugs/backups/restore-and-a-silent-or-recovered-shard.md)
- [A restore and a move waited for each other](bugs/backups/restore-and-move-wait-for-each-other.md)
- [A restore that began during a failover wiped a later one](bugs/backups/restore-begun-during-a-failover.md)
- [A restore emptied the cluster, and then found its base pruned](bugs/backups/restore-finds-its-base-pruned.md)
- [A missing file moved a restore back in time](bugs/backups/restore-goes-back-past-a-missing-file.md)
- [A restore that was paused while it read its backup wiped a later one](bugs/backups/restore-is-numbered-too-late.md)
- [A paused restore went on after two swaps of a pair](bugs/backups/restore-outlasts-two-swaps.md)
- [A restore that was paused across two reshardings wiped later writes](bugs/backups/restore-paused-across-two-reshardings.md)
- [A restore served half of its data, or deleted and then could not load](bugs/backups/restore-serves-half.md)
- [A restore reached further than it should](bugs/backups/restore-where-it-should-not.md)
- [A restore wiped another cluster that had taken an address](bugs/backups/restore-wipes-another-cluster.md)
- [`--until` took a local time for UTC](bugs/backups/until-ignores-a-posix-zone.md)

### Clients

- [Blocked clients waited for ever at a primary that was cut off](bugs/clients/blocked-clients-of-a-cut-off-primary.md)
- [`CLIENT CACHING` differed from Valkey in two ways](bugs/clients/caching-choice-is-dropped.md)
- [A flush, a count or a load of functions by an old map left a shard out](bugs/clients/changes-by-an-old-map.md)
- [`CLIENT CACHING YES` was dropped or refused](bugs/clients/client-caching-choice-is-dropped.md)
- [A command for every shard missed slots](bugs/clients/commands-for-every-shard.md)
- [A gateway's dead link held a popped element for 20 s](bugs/clients/dead-link-holds-a-popped-job.md)
- [A deletion passed a refused write at a gateway](bugs/clients/deletion-passes-a-refused-write.md)
- [A direct KEYS listed keys twice](bugs/clients/direct-keys-repeats-keys.md)
- [A failover kept half of a request that changed several slots](bugs/clients/failover-splits-a-request.md)
- [Requests that ran in part, or far past the limit of memory](bugs/clients/half-run-requests.md)
- [A key that a listing showed gone came back](bugs/clients/key-seen-gone-comes-back.md)
- [A node lost the last replies of a client that was still sending](bugs/clients/last-replies-lost-at-close.md)
- [A lone primary that was cut off kept its clients](bugs/clients/lone-primary-keeps-its-clients.md)
- [A write ran behind a refused one in a long pipeline](bugs/clients/long-pipeline-passes-refusal.md)
- [A node cut a half-closed batch at a pop that needed no wait](bugs/clients/node-cuts-a-half-closed-batch.md)
- [A node popped for a consumer that had closed before its pop was read](bugs/clients/node-pops-for-a-close-that-it-has-not-read.md)
- [A node popped for a consumer whose close had reached its machine](bugs/clients/node-pops-for-a-closed-consumer.md)
- [A pipeline overtook its refused flush](bugs/clients/pipeline-overtakes-a-refused-flush.md)
- [After a restart of the cluster, a gateway gave up on a shard that had almost loaded](bugs/clients/pipeline-refused-by-a-loading-shard.md)
- [A stalled gateway's closed consumer took a job](bugs/clients/pop-for-a-closed-consumer.md)
- [A pop timed out although its list was never empty](bugs/clients/pop-times-out-beside-an-offer.md)
- [A gateway that refused MULTI ran the transaction's commands one by one](bugs/clients/refused-multi-lets-its-commands-run.md)
- [On a full shard, one client's transaction got a gateway's other clients OOM](bugs/clients/refused-transaction-fails-other-clients.md)
- [Requests ran behind a withdrawn write](bugs/clients/requests-run-behind-a-withdrawn-write.md)
- [A scan by an old map missed a shard at an emptied node](bugs/clients/scan-at-an-emptied-node.md)
- [A scan's cursor failed at an heir that had held another shard](bugs/clients/scan-cursor-at-an-heir.md)
- [A direct client's scan or flush passed over a shard that was down](bugs/clients/scan-skips-a-dead-shard.md)
- [A direct client's scans missed keys after a move, and failed for good after a hand-over](bugs/clients/scans-by-an-old-map.md)
- [Small wrong answers](bugs/clients/small-wrong-answers.md)
- [WAITAOF confirmed a write that had been refused](bugs/clients/waitaof-covers-refused-write.md)
- [A consumer that found nothing failed a watch](bugs/clients/watch-and-an-idle-consumer.md)
- [A write in doubt overwrote its client's later write](bugs/clients/write-in-doubt-runs-late.md)
- [A user with no right but XREAD missed entries at a gateway](bugs/clients/xread-only-user-misses-entries.md)

### Clocks

- [A node led by a time that too few hosts backed](bugs/clocks/disputed-time.md)
- [Two more restarts took the time of one wrong clock](bugs/clocks/restart-takes-one-wrong-clock.md)
- [While one of three hosts was down, a slow clock dragged the cluster's time with it](bugs/clocks/slow-clock-drags-the-cluster.md)
- [A following backup with a slow clock dropped its last changes](bugs/clocks/slow-clock-drops-last-changes.md)
- [A clock that could not be checked kept shards down, or deadlines refused](bugs/clocks/unchecked-clock-keeps-a-shard-down.md)
- [One wrong clock misdated its writes by 100 ms](bugs/clocks/wrong-clock-misdates-writes.md)
- [One machine's wrong clock deleted its shard's keys](bugs/clocks/wrong-clock.md)

### Failover

- [Brief stalls hid a sick machine](bugs/failover/brief-stalls-hide-a-sick-machine.md)
- [A dead shard that held nothing stopped a resharding](bugs/failover/dead-empty-shard.md)
- [A failover took up to 14 s when the replicas' zones were cut apart](bugs/failover/failover-across-a-cut-between-zones.md)
- [The rebalancer undid an operator's hand-over](bugs/failover/hand-over-is-undone.md)
- [A healthy shard stopped while the voters had no majority](bugs/failover/healthy-shard-waits-for-voters.md)
- [Sick copies that stay, and healthy ones that are dropped](bugs/failover/judging-errs-both-ways.md)
- [Lost packets cost healthy copies, and a lossy primary was replaced late](bugs/failover/lost-packets-cost-healthy-copies.md)
- [A roll that was lost as a range changed owner took the target's writes with it](bugs/failover/lost-roll-amid-a-hand-over.md)
- [The machine that replaced a zone's only one got no copies](bugs/failover/new-machine-of-a-lost-zone.md)
- [One host, or one voter beside a zone, took the voters' majority](bugs/failover/one-failure-takes-the-voters-majority.md)
- [Each planned stop doubled a node's wait for admission](bugs/failover/planned-stops-lengthen-probation.md)
- [A voter that refuted each FAIL put the roll's renewal off for good](bugs/failover/refuting-voter-puts-off-the-renewal.md)
- [A renewal of the roll interrupted an election on slow disks](bugs/failover/renewal-interrupts-a-slow-election.md)
- [A gateway resumed seconds after a cut had ended](bugs/failover/slow-return-after-a-cut.md)
- [Stopping the spares after a shrink lost the roll](bugs/failover/stopped-spares-take-the-roll.md)

### Gateway

- [A gateway's confirmations and refusals did not fit the writes](bugs/gateway/gateway-confirms-lost-write.md)
- [A gateway found no way round a blocked path, though nodes offered one](bugs/gateway/gateway-detours-that-fail.md)
- [With TLS, a failover sent a gateway into a storm of handshakes](bugs/gateway/gateway-dials-in-a-storm.md)
- [A gateway dropped the rest of a closed client's batch](bugs/gateway/gateway-drops-a-closed-batch.md)
- [A gateway dropped a lone write whose client had closed right behind it](bugs/gateway/gateway-drops-a-one-shot-write.md)
- [A gateway ended a wait with a null of its own, and ran what was behind it](bugs/gateway/gateway-ends-a-wait-with-a-null.md)
- [A failover left a hole in the batch of a client that had closed its sending side](bugs/gateway/gateway-failover-drops-a-half-closed-batch.md)
- [Faults of the gateway that stay open](bugs/gateway/gateway-faults-that-stay.md)
- [A gateway stayed with a recovered cluster that served nothing](bugs/gateway/gateway-follows-an-empty-recovery.md)
- [A gateway forgot a read that followed a write in one request](bugs/gateway/gateway-forgets-a-read-after-a-write.md)
- [A gateway held invalidations behind another shard's reply](bugs/gateway/gateway-holds-invalidations-behind-a-reply.md)
- [A gateway's INFO miscounted keys while slots moved](bugs/gateway/gateway-info-miscounts-moving-keys.md)
- [A gateway took 10 s to refuse a key that a migration held](bugs/gateway/gateway-is-slow-to-refuse-a-held-key.md)
- [Closed clients filled a gateway's seats](bugs/gateway/gateway-keeps-closed-clients.md)
- [Large replies took a gateway past its memory, and held up its other clients](bugs/gateway/gateway-large-replies.md)
- [A gateway's links kept the protocol level at which they began](bugs/gateway/gateway-links-keep-an-old-level.md)
- [A gateway missed a primary's death](bugs/gateway/gateway-misses-a-primarys-death.md)
- [A gateway popped a job for a client that had gone](bugs/gateway/gateway-misses-end-of-input.md)
- [One request took a gateway past its memory](bugs/gateway/gateway-one-request-passes-its-memory.md)
- [A gateway blamed healthy shards, and let one shard's trouble spread](bugs/gateway/gateway-patience.md)
- [A gateway popped for a consumer that had left its Unix socket](bugs/gateway/gateway-pops-for-a-consumer-on-a-unix-socket.md)
- [A gateway popped a job for a consumer that had closed less than 250 ms before](bugs/gateway/gateway-pops-just-after-a-close.md)
- [A refused `WATCH` spoiled later transactions, or failed to stop its own](bugs/gateway/gateway-refused-watch.md)
- [A gateway sent a harmful request again and again](bugs/gateway/gateway-resends-poison.md)
- [A gateway ran requests that were pipelined behind one that it had refused](bugs/gateway/gateway-runs-a-pipeline-behind-a-refusal.md)
- [A gateway ran a new client's pipeline behind its first refusal](bugs/gateway/gateway-runs-a-pipeline-behind-its-first-refusal.md)
- [A gateway's `SCAN` walked into slots that were closed](bugs/gateway/gateway-scan-passes-the-gate.md)
- [A write overtook a shed `DEL` of two slots](bugs/gateway/gateway-shed-del-is-overtaken.md)
- [A gateway shed the backlog of an outage while it shrank](bugs/gateway/gateway-sheds-an-outages-backlog.md)
- [A gateway's slow log left out its own stall](bugs/gateway/gateway-slow-log-omits-its-own-stall.md)
- [Small faults of a gateway](bugs/gateway/gateway-small-ones.md)
- [A gateway stayed with the nodes that a recovery had left out](bugs/gateway/gateway-stays-with-barred-nodes.md)
- [A gateway that reached no cluster replaced one that did](bugs/gateway/gateway-take-over-by-a-stray.md)
- [A gateway treated closing and blocked clients worse than a node does](bugs/gateway/gateway-unlike-a-node.md)
- [A gateway whose password file hung did not exit](bugs/gateway/gateway-with-a-hung-file-does-not-exit.md)
- [A gathered reply passed a gateway's memory](bugs/gateway/gathered-reply-passes-a-gateways-memory.md)
- [A promotion split a pipeline at a gateway](bugs/gateway/promotion-splits-a-gateways-pipeline.md)
- [Four tools failed at a plain gateway in front of TLS nodes](bugs/gateway/tools-fail-at-a-plain-gateway.md)

### Kubernetes

- [The chart's guard believed a pod that was cut off](bugs/kubernetes/chart-guard-believes-an-isolated-pod.md)
- [The chart kept pods from restarting](bugs/kubernetes/chart-keeps-pods-pending.md)
- [A release's memory could not be raised](bugs/kubernetes/chart-memory-cannot-be-raised.md)
- [A rollback that the guard had stopped blocked later upgrades](bugs/kubernetes/chart-refused-rollback-blocks-upgrades.md)
- [A rollback or an old `shrinkTo` removed pods that held shards](bugs/kubernetes/chart-removes-undrained-pods.md)
- [No alert fired when no pod ran](bugs/kubernetes/no-alert-when-no-pod-runs.md)
- [The supervisor never restarted a node that froze just after its start](bugs/kubernetes/supervisor-misses-an-early-freeze.md)
- [systemd never heard that a node was ready](bugs/kubernetes/systemd-ready-is-dropped.md)

### Memory

- [A burst from thousands of clients filled a full node's sockets](bugs/memory/burst-fills-a-full-nodes-sockets.md)
- [A copy that catches up passed its memory](bugs/memory/copy-that-catches-up-passes-its-memory.md)
- [A full copy over unlike data nearly doubled a replica's memory](bugs/memory/full-copy-doubles-memory.md)
- [A primary handed over to a replica whose disk was full too](bugs/memory/full-primary-hands-over-to-a-full-replica.md)
- [A small hash whose values grew crashed every copy](bugs/memory/grown-hash.md)
- [Idle TLS clients escaped `client-memory`](bugs/memory/idle-tls-clients-escape-client-memory.md)
- [A limit fell below what was in use](bugs/memory/limit-falls-below-use.md)
- [A request's limits added up to more than the room](bugs/memory/memory-a-requests-limits-add-up-past-the-room.md)
- [A full node never loaded again in the same container](bugs/memory/memory-full-node-never-loads-again.md)
- [One command took a node past its share](bugs/memory/memory-one-command-takes-a-node-past-its-share.md)
- [Patterns escaped client-memory](bugs/memory/memory-patterns-escape-client-memory.md)
- [A load that had paused for memory outlasted its shard's data](bugs/memory/memory-paused-load-outlasts-its-data.md)
- [Pending entries grew a full shard](bugs/memory/memory-pending-entries-grow-a-full-shard.md)
- [An undone request made a move or backup copy a large key whole](bugs/memory/memory-undone-request-doubles-a-large-key.md)
- [One user could take all of a node's connections](bugs/memory/one-user-fills-the-node.md)
- [A shard full of evictable keys refused writes](bugs/memory/oom-beside-a-full-cache.md)
- [Reads and deletions got OOM behind a refused write](bugs/memory/oom-refuses-reads.md)
- [A copy with less memory took all of its shard's data](bugs/memory/smaller-copy-loads-past-its-memory.md)
- [A standby passed its memory limit when it copied a large slot again](bugs/memory/staged-slot-outside-budget.md)

### Messages

- [A gateway trusted a node that lagged behind its hub](bugs/messages/covering-node-lags-its-hub.md)
- [A gateway's subscribers missed messages, and stayed open](bugs/messages/cut-off-gateway-leaves-subscribers-open.md)
- [A frozen primary's subscribers were counted twice](bugs/messages/frozen-primary-doubles-a-count.md)
- [The simulator says that a gateway closes a subscriber for nothing](bugs/messages/gateway-closes-a-subscriber-for-nothing.md)
- [A gateway's `PUBSUB NUMPAT` counted a pattern at each shard](bugs/messages/gateway-counts-a-pattern-at-each-shard.md)
- [`PUBSUB NUMSUB` counted a subscriber to notifications once for each shard](bugs/messages/gateway-counts-a-subscriber-at-each-shard.md)
- [A client whose first `SUBSCRIBE` was refused never moved to a new gateway](bugs/messages/gateway-keeps-a-refused-subscriber.md)
- [A large message to many subscribers took a gateway past its memory](bugs/messages/gateway-large-message-to-many-passes-its-memory.md)
- [A client that subscribed again during an outage stayed open and deaf](bugs/messages/gateway-leaves-a-resubscribing-client-deaf.md)
- [Messages through a gateway overtook writes, or vanished](bugs/messages/gateway-messages.md)
- [A gateway passed on messages that nodes of level 2 had reordered](bugs/messages/gateway-passes-on-reordered-messages-at-level-2.md)
- [Through a gateway, a script's `PUBLISH` counts nobody](bugs/messages/gateway-publish-counts-nobody-in-a-script.md)
- [A gateway's `PUBLISH` gave too low a count while a hub was slow](bugs/messages/gateway-publish-counts-too-few.md)
- [A gateway refused a subscriber that had since sent STALEREADS](bugs/messages/gateway-refuses-a-subscriber-after-stalereads.md)
- [A new source's gateway refused subscribers](bugs/messages/gateway-refuses-subscribers-after-a-promotion.md)
- [A transaction of messages spread a refusal to healthy shards](bugs/messages/gateway-spreads-a-refusal-by-messages.md)
- [A gateway's subscriber missed messages at a hand-over](bugs/messages/gateway-subscriber-misses-messages-at-a-hand-over.md)
- [Subscriptions outgrew a gateway's memory](bugs/messages/gateway-subscriptions-outgrow-its-memory.md)
- [A gateway's `SUNSUBSCRIBE` overtook its client's own message](bugs/messages/gateway-unsubscribe-overtakes-its-own-message.md)
- [A wide pattern heard one shard's notifications through a gateway](bugs/messages/gateway-wide-pattern-hears-one-shard.md)
- [Wide patterns took a link to every primary while notifications were off](bugs/messages/gateway-wide-patterns-take-a-link-to-every-primary.md)
- [A node gave messages up in silence](bugs/messages/given-up-messages.md)
- [A hub repeated a message whose origin it had forgotten](bugs/messages/hub-repeats-a-forgotten-origin.md)
- [A planned change lost messages when a node lagged](bugs/messages/lagging-nodes-lose-messages.md)
- [A live primary dropped messages in silence](bugs/messages/live-primary-drops-messages.md)
- [Messages from two nodes changed order, or were missed in silence](bugs/messages/messages-change-order.md)
- [Messages were lost with their hub](bugs/messages/messages-lost-with-their-hub.md)
- [A gateway's subscribers missed messages as they moved, and stayed open](bugs/messages/moving-subscribers-miss-messages.md)
- [A migration of 0.2.1 never got ready after an upgrade](bugs/messages/old-migration-takes-messages-for-flushes.md)
- [One publisher's channels arrive out of order](bugs/messages/one-publishers-channels-arrive-out-of-order.md)
- [A timer decided a publisher's order, and dropped other clients' messages](bugs/messages/overtaken-messages.md)
- [A paused gateway dropped a new subscriber's first message](bugs/messages/paused-gateway-drops-a-first-message.md)
- [`PUBLISH` fails while its hub's shard takes no writes (open)](bugs/messages/publish-fails-while-one-shard-is-down.md)
- [A message that was sent again looked an hour old](bugs/messages/resent-message-looks-an-hour-old.md)
- [A script announced a write that its node had refused](bugs/messages/script-publishes-behind-a-refused-write.md)
- [A confirmed `SPUBLISH` was lost while its subscriber stayed open](bugs/messages/spublish-is-lost-at-a-kill.md)
- [A subscriber and a cache were deaf behind a frozen or cut relay](bugs/messages/subscriber-and-cache-are-deaf-behind-a-relay.md)
- [A gateway's subscriber stayed open while its nodes were frozen](bugs/messages/subscriber-is-deaf-while-its-shard-is-frozen.md)
- [A subscriber stayed open and deaf for over 8 s](bugs/messages/subscriber-stays-deaf-after-a-late-frame.md)
- [One user's subscribers took all of a gateway's links](bugs/messages/subscribers-take-every-link.md)

### Migration

- [A backup took a minute to fail during a migration](bugs/migration/backup-is-slow-to-fail-during-a-migration.md)
- [A migration ended with success while writes were missing](bugs/migration/cut-over-leaves-writes-behind.md)
- [A delayed request lifted a later run's fence](bugs/migration/delayed-request-lifts-a-later-fence.md)
- [The marked fence could not be raised on a full Redis 7.0](bugs/migration/fence-fails-at-maxmemory.md)
- [A cut-over that woke late lifted a later one's fence](bugs/migration/late-cut-over-lifts-a-later-fence.md)
- [A migration that woke late wiped a live Valkey target](bugs/migration/late-migration-wipes-a-live-target.md)
- [Delivery counts were lower after a migration](bugs/migration/migrate-lowers-delivery-counts.md)
- [`migrate` exited with 0 after the target had lost a shard](bugs/migration/migrate-misses-a-recovered-target.md)
- [Some refusals of migrate did not say where](bugs/migration/migrate-refusals-name-nothing.md)
- [Migrate wrote to the target after it had sent the clients there, and ignored nohup](bugs/migration/migrate-writes-after-its-all-clear.md)
- [A migration deleted the only copy when its source restarted empty](bugs/migration/migration-deletes-the-only-copy.md)
- [A migration never got ready with a TLS cluster that uses host names](bugs/migration/migration-dials-addresses-of-a-cluster-with-host-names.md)
- [A migration hung or crashed at a server that did not answer](bugs/migration/migration-recurses-at-a-silent-server.md)
- [A replayed `ZREMRANGEBYLEX` removed other members](bugs/migration/migration-replays-a-removal-by-name.md)
- [A migration replayed another database's writes](bugs/migration/migration-replays-another-database.md)
- [A migration deleted the only copy when a restarted replica took over](bugs/migration/migration-trusts-a-restarted-replica.md)
- [A migration's lost write hides a stray one](bugs/migration/migrations-lost-write-hides-a-stray-one.md)
- [`unfence` of 0.3.0 set the lag to 0](bugs/migration/old-unfence-turns-off-min-replicas.md)
- [A failover of a migration's target hid a stray deletion](bugs/migration/target-failover-hides-a-stray-deletion.md)
- [A failover of a Valkey target hid a stray write](bugs/migration/target-failover-hides-a-stray-write.md)
- [A restart of a Valkey target hid stray writes](bugs/migration/target-restart-hides-stray-writes.md)

### Overload

- [A burst of large writes made a healthy primary hand over](bugs/overload/burst-hands-a-shard-over.md)
- [A gateway aborted transactions whose watched keys had not changed](bugs/overload/busy-shard-aborts-watch.md)
- [A busy shard said that it could not confirm that it leads](bugs/overload/busy-shard-cannot-confirm.md)
- [One BITOP stopped its shard for a minute](bugs/overload/commands-one-bitop-stops-the-shard.md)
- [CONFIG GET with a million patterns stalled its shard](bugs/overload/config-get-stalls-the-shard.md)
- [`quorate create` failed although the cluster had formed](bugs/overload/create-gives-up-on-a-busy-seed.md)
- [A flood of unfinished requests made a full node refuse other clients' writes](bugs/overload/flood-costs-others-their-writes.md)
- [Large replies delay a small write again](bugs/overload/large-replies-delay-a-small-write.md)
- [Large replies to writes took a gateway past its memory](bugs/overload/large-replies-of-writes.md)
- [Work on large values that was out of proportion](bugs/overload/large-values.md)
- [Old shedding raised its alert again after a missed scrape](bugs/overload/old-shedding-alerts-again.md)
- [One pass over a huge value or a whole shard stalled that shard](bugs/overload/one-pass-stalls-a-shard.md)
- [Overload failed healthy nodes, and kept shards down](bugs/overload/overload.md)
- [One client's refused read starved a gateway's other reads of the slot](bugs/overload/refused-read-starves-others.md)
- [A starved node was promoted, and stayed the primary](bugs/overload/starved-node-leads.md)
- [A starved primary ran no command at all](bugs/overload/starved-primary-runs-nothing.md)
- [Heavy writes outran snapshots, full copies and moves](bugs/overload/writes-outrun-work-that-must-end.md)

### Recovery

- [The side that a recovery left out went on taking writes](bugs/recovery/abandoned-side-goes-on.md)
- [An earlier recovery stopped the later one](bugs/recovery/earlier-recovery-bars-the-later.md)
- [A slot's epoch fell after the recovery of a lost roll](bugs/recovery/epoch-falls-after-a-recovery.md)
- [`FENCE` fell at a recovery, after hosts had once booted with fast clocks](bugs/recovery/fence-falls-after-fast-clocks.md)
- [FENCE fell after a recovery from restored folders](bugs/recovery/fence-falls-after-restored-folders.md)
- [A full disk and a power cut left a small shard waiting for `recover`](bugs/recovery/full-disk-and-power-cut-need-a-recovery.md)
- [A logger dropped its log when snapshots had gone on without it](bugs/recovery/logger-drops-its-log-after-snapshots.md)
- [A recovery of lost voters made a live logger drop its log](bugs/recovery/lost-voters-cost-a-loggers-log.md)
- [`recover` gave the wrong reason in two cases](bugs/recovery/recover-gives-the-wrong-reason.md)
- [`recover` ignored slot moves, and forgot earlier recoveries](bugs/recovery/recover-ignores-moves.md)
- [`recover` made nodes lead by one wrong clock](bugs/recovery/recover-leads-by-a-disputed-clock.md)
- [`recover` made two sides that both took writes](bugs/recovery/recover-makes-two-sides.md)
- [`recover` took nodes for empty whose data it did not know](bugs/recovery/recover-misses-survivors.md)
- [`recover` waited for ever for a snapshot](bugs/recovery/recover-waits-for-a-commit-mark.md)
- [A recovered cluster did not come back from a clean stop](bugs/recovery/recovered-cluster-waits-after-a-stop.md)
- [A recovery that lost nothing moved the anchor](bugs/recovery/recovery-moves-the-anchor.md)
- [A logger dropped its log after a recovery](bugs/recovery/returning-logger-drops-its-log.md)
- [`recover` at several survivors at once split them](bugs/recovery/simultaneous-recoveries.md)
- [A survivor that missed its cluster's new id was stranded](bugs/recovery/survivor-misses-the-new-id.md)
- [A survivor with whole files needed room to write them again](bugs/recovery/survivor-needs-a-second-copy.md)

### Repeats

- [Another client's refusal answered a repeat](bugs/repeats/another-clients-refusal-answers-a-repeat.md)
- [`KEYS` repeated a shard that the node had only followed](bugs/repeats/keys-repeats-a-shard-that-was-only-followed.md)
- [`ONCE` used up its token on a malformed command](bugs/repeats/once-keeps-a-malformed-command.md)
- [Changing a slot at once overfilled a small node, and stalled on deletions](bugs/repeats/one-slot-at-once-costs-too-much.md)
- [A repeat under ONCE was told that it had not run](bugs/repeats/repeat-is-called-not-run.md)
- [A gateway sent a shed repeat again and again for 30 s](bugs/repeats/shed-repeat-is-resent-for-long.md)
- [A transaction with a repeat overtook a shed write](bugs/repeats/transaction-with-a-repeat-overtakes-a-shed-write.md)
- [A gateway said that a withdrawn repeat under `ONCE` did not run](bugs/repeats/withdrawn-repeat-is-said-not-to-have-run.md)

### Replication

- [A copy was admitted just as it discarded its data](bugs/replication/admitted-as-it-discards.md)
- [A replica was admitted with seconds of work ahead of it](bugs/replication/admitted-before-it-has-applied.md)
- [Replicas that had every acknowledged write were not promoted](bugs/replication/dropped-replicas-are-not-promoted.md)
- [A shard went on serving old data after a node had exposed it](bugs/replication/exposed-shard-goes-on-serving.md)
- [A primary outlived an admission that the voters had forgotten](bugs/replication/forgotten-admission.md)
- [A lone primary asked the voters only once for a round](bugs/replication/lone-primary-asks-the-voters-only-once.md)
- [No node led after a restart on a network with a round trip of 2.4 s](bugs/replication/long-round-trip.md)
- [A repeat under ONCE confirmed a write that one copy held](bugs/replication/reply-rests-on-one-copy.md)
- [A slow copy was replaced by a spare of another zone](bugs/replication/slow-copy-is-replaced-from-another-zone.md)

### Resharding

- [A shard that was added while the backup was away did not keep its log](bugs/resharding/added-shard-is-not-followed.md)
- [A drain was called refused after it had begun](bugs/resharding/begun-drain-is-refused.md)
- [A blocked path stalled a resharding](bugs/resharding/blocked-path-stalls-a-move.md)
- [`quorate drain` said more than its node knew](bugs/resharding/drain-trusts-an-old-map.md)
- [A move's source served a range again after the target had taken it](bugs/resharding/move-two-owners.md)
- [A new cluster changed its voters with no fault](bugs/resharding/new-cluster-moves-its-seats.md)
- [`reshard` at a cut-off node reported success](bugs/resharding/reshard-at-a-cut-off-node.md)
- [A resharding by data left a new shard with no slots](bugs/resharding/reshard-by-data-leaves-a-shard-empty.md)
- [`quorate reshard` said Done while the freed nodes held the roll](bugs/resharding/reshard-done-before-the-roll.md)
- [Slots went on moving to a shard that had lost a copy](bugs/resharding/reshard-goes-on-onto-a-single-copy.md)
- [A resharding moved slots onto a single copy](bugs/resharding/reshard-grows-onto-a-single-copy.md)
- [Taking a resharding back was ignored](bugs/resharding/reshard-is-not-taken-back.md)
- [A plan missed a large key among small ones](bugs/resharding/reshard-misses-a-large-key.md)
- [A shard retired though a new goal named it, and `reshard` then hung](bugs/resharding/wanted-shard-retires.md)

### Restarts

- [A folder that was put back was admitted before it was sealed again](bugs/restarts/copy-is-admitted-before-its-seal.md)
- [A dropped replica was promoted only if its log proved itself complete](bugs/restarts/eligible-only-with-a-complete-log.md)
- [An emptied node forgot that it stood for a lost folder](bugs/restarts/emptied-node-forgets-its-birth.md)
- [An empty node joined the wrong cluster](bugs/restarts/empty-node-joins-a-stranger.md)
- [Folders that `cp` wrote over were served](bugs/restarts/folders-put-back-in-place.md)
- [After a recovery, a dead node's log vouched for an earlier one](bugs/restarts/later-log-vouches-for-an-earlier.md)
- [A logger's log was ignored after its primary restarted](bugs/restarts/log-of-an-earlier-tenure-is-ignored.md)
- [After a power cut, a lone heir refused keys that it had shown](bugs/restarts/lone-heir-hides-what-it-had-shown.md)
- [A shard stayed down beside two whole copies when its lone heir was lost](bugs/restarts/lone-heir-leaves-no-eligible-copy.md)
- [A shard stayed down beside two intact copies when its nodes had stopped in turn](bugs/restarts/nodes-stop-in-turn.md)
- [Older folders won in cases that the nodes could tell apart](bugs/restarts/older-folders-that-could-be-told.md)
- [Older folders served old data, and overwrote intact copies](bugs/restarts/older-folders.md)
- [A cluster's only node stayed down after a power cut and `chown -R`](bugs/restarts/only-node-stays-down-after-chown.md)
- [A planned stop and one death take a shard down](bugs/restarts/planned-stop-loses-its-receipt.md)
- [A shard that restarted from a snapshot forgot that it was followed](bugs/restarts/restart-forgets-that-it-is-followed.md)
- [A shard stayed down beside its intact old primary](bugs/restarts/restarted-heir-follows-the-primary-it-deposed.md)
- [One node that kept restarting stopped all rebalancing](bugs/restarts/restarting-node-stops-rebalancing.md)
- [A ring kept values after its folder was deleted](bugs/restarts/ring-outlives-its-folder.md)
- [A node removed another's ring, and let its own pile up](bugs/restarts/rings-of-other-runs.md)
- [A running copy led on a record that the voters had forgotten](bugs/restarts/running-copy-after-a-cold-renewal.md)
- [A power cut made a seal doubt its own folder](bugs/restarts/seal-doubts-a-sound-folder.md)
- [Short drops made a large transfer start over for good](bugs/restarts/short-drops-restart-a-transfer.md)
- [A slow `rsync` of a running folder, put back in place, was served](bugs/restarts/slow-copy-of-a-folder-is-served.md)
- [A snapshot from before a cluster grew asked only its old keepers](bugs/restarts/snapshot-asks-only-old-keepers.md)
- [A snapshot counted past the beat of a silent keeper](bugs/restarts/snapshot-counts-past-its-keepers.md)
- [Snapshots outvoted an intact copy that had joined after them](bugs/restarts/snapshots-outvote-a-later-spare.md)
- [Two snapshots outvoted an intact copy that was slow to boot](bugs/restarts/snapshots-outvote-a-slow-copy.md)
- [A replica that answered in bursts was never dropped](bugs/restarts/stuttering-replica-stays.md)
- [Two nodes from one folder never settled](bugs/restarts/two-nodes-from-one-folder.md)

### Scripts

- [After an `EVAL` that met a move, `EVALSHA` got `NOSCRIPT` through a gateway](bugs/scripts/eval-at-a-move-is-misplaced.md)
- [One full shard kept scripts from running on the others](bugs/scripts/full-shard-refuses-scripts.md)
- [redis-py's change of functions stopped at a restarted node](bugs/scripts/function-load-stops-at-a-restarted-node.md)
- [redis-py's change of functions stopped half way after a growth](bugs/scripts/function-load-stops-half-way.md)
- [A gateway forgot its scripts at a flush that was denied](bugs/scripts/gateway-forgets-scripts-at-a-denied-flush.md)
- [A gateway guessed where a script was](bugs/scripts/gateway-guesses-where-a-script-is.md)
- [A gateway misjudged whether a script still existed](bugs/scripts/gateway-misjudges-whether-a-script-exists.md)
- [A gateway did not track a script's undeclared keys](bugs/scripts/gateway-misses-a-scripts-undeclared-key.md)
- [A gateway ran EVALSHA for a user who was denied it](bugs/scripts/gateway-runs-a-denied-evalsha.md)
- [A gateway ran a script that had been flushed, or had never run](bugs/scripts/gateway-runs-a-flushed-script.md)
- [Through a gateway, a script found another shard's slot empty](bugs/scripts/gateway-script-finds-a-slot-empty.md)
- [A gateway trusted a former primary about a script](bugs/scripts/gateway-trusts-a-former-primary-about-a-script.md)
- [A gateway undid its own script flush](bugs/scripts/gateway-undoes-its-own-script-flush.md)
- [A seeded math.random differed from Redis's](bugs/scripts/lua-seeded-random-differs-from-redis.md)
- [Similar records stopped a script](bugs/scripts/lua-similar-records-stop-a-script.md)
- [Lua refused `[[` within a long string or comment](bugs/scripts/lua-two-brackets-in-a-long-string.md)
- [Scripts grew a full shard until it died](bugs/scripts/memory-scripts-grow-a-full-shard.md)
- [redis-py's deliberate repeat of a change of functions succeeded](bugs/scripts/redis-py-repeats-a-change-of-functions.md)
- [A script flush made a gateway say that a repeat had not run](bugs/scripts/script-flush-aborts-a-repeat.md)
- [A shard evicted a script that was in use](bugs/scripts/script-in-use-is-evicted.md)
- [A script that subtracted an amount of 0 failed half way](bugs/scripts/script-negative-zero.md)
- [Scripts that ended or held their node](bugs/scripts/scripts-end-their-node.md)
- [Scripts filled disks that already counted as full](bugs/scripts/scripts-fill-full-disks.md)
- [Half a transaction ran for lack of its script](bugs/scripts/transaction-without-its-script.md)

### Security

- [An ACL file that Valkey had saved was refused](bugs/security/acl-file-of-valkey.md)
- [A following backup stopped for good after its authority was rotated](bugs/security/backup-stops-at-a-new-authority.md)
- [A following backup stopped for good after its password was rotated](bugs/security/backup-stops-at-a-new-password.md)
- [A `BCAST` cache missed a change while its user could not read the key](bugs/security/bcast-misses-changes-after-a-rights-change.md)
- [A link that was opened with a stolen secret outlasted the secret](bugs/security/false-link-outlasts-the-secret.md)
- [A delayed request could lift a fence if the user lacked `CLIENT`](bugs/security/fence-is-lifted-without-the-right-to-client.md)
- [A write in doubt undid that of its connection's next user](bugs/security/fence-of-another-user.md)
- [A gateway admitted clients with no password after a lock-down](bugs/security/gateway-admits-after-a-lock-down.md)
- [A gateway ignored bans on the commands that it answers itself](bugs/security/gateway-ignores-bans-on-its-own-commands.md)
- [A gateway that was given a password admitted anyone](bugs/security/gateway-opens-cluster.md)
- [With TLS links, nodes that started flooded each other with handshakes](bugs/security/handshakes-pile-up.md)
- [A request that was refused for an unconfirmed login could be overtaken](bugs/security/login-refusal-is-overtaken.md)
- [Strict clients refused the manual's certificate authority](bugs/security/manuals-authority-is-refused.md)
- [A deleted user could run `status` and `recover` at a node that was cut off](bugs/security/old-login-at-a-cut-off-node.md)
- [`quorate user` spread one node's temporary rules](bugs/security/one-nodes-rules-spread.md)
- [The slow log showed a password in a mistaken command](bugs/security/password-in-a-mistaken-command.md)
- [Tools sent the password in the clear to nodes that want TLS](bugs/security/password-in-the-clear.md)
- [`quorate reload` could not reach a node that had missed a rotation](bugs/security/reload-cannot-reach-a-node-that-missed-a-rotation.md)
- [`reload` reported success for a line that no longer applied](bugs/security/reload-ignores-an-outranked-line.md)
- [Repeating one `quorate user` command failed in the end](bugs/security/repeated-rules-pile-up.md)
- [A reset brought back a password that an earlier change had removed](bugs/security/reset-brings-back-an-earlier-password.md)
- [A reset let any password in](bugs/security/reset-lets-any-password-in.md)
- [A reset brought a password back at a node that was away](bugs/security/reset-skips-a-node-that-is-away.md)
- [The advised restore rolled back healthy slots, and a restore needed a new right](bugs/security/restore-advice-and-rights.md)
- [Revocations that did not hold](bugs/security/revocations-that-did-not-hold.md)
- [Rotating the nodes' password gave `default` its rights back](bugs/security/rotation-gives-rights-back.md)
- [A rule that began with `-h` printed the help and exited with 0](bugs/security/rule-taken-for-help.md)
- [After a restart, one rack's slow clocks outvoted the right ones](bugs/security/slow-rack-outvotes-right-clocks.md)
- [A user who may not send `STALEREADS` read a standby through a gateway](bugs/security/stale-reads-without-the-right.md)
- [A recurring slow read hid a hung disk, and kept a moving range stopped](bugs/security/stalls-reset-every-wait.md)
- [One user could read and forge another's stored replies](bugs/security/stored-replies-are-not-private.md)
- [A name that ends in a dot matched no certificate](bugs/security/tls-absolute-name.md)
- [A spare certificate that expired hid a failed renewal](bugs/security/tls-spare-certificate-expires-later.md)
- [A renewal with a spare expired certificate was refused](bugs/security/tls-spare-expired-certificate.md)
- [A storm of TLS clients that never ended was the script's fault](bugs/security/tls-storm-never-ends.md)
- [Unfinished TLS records passed the memory budget](bugs/security/tls-unfinished-records-pass-the-memory-budget.md)

### Standby

- [A following backup of a standby vouched for writes that it lacked](bugs/standby/backup-of-a-standby-vouches.md)
- [A feed dated writes by a clock that nothing had checked](bugs/standby/feed-dates-writes-by-an-unchecked-clock.md)
- [A feed went on after its user had lost the right to it](bugs/standby/feed-outlives-its-right.md)
- [A lagging standby says that a repeat did not run](bugs/standby/lagging-standby-refuses-a-repeat.md)
- [A source that restarted at a new address passed for a failover](bugs/standby/source-restart-at-a-new-address.md)
- [A source that restarted during a cut-over took writes again](bugs/standby/source-restart-lifts-the-fence.md)
- [One shard that could not write stopped all the others](bugs/standby/standby-a-short-shard-stops-a-whole-promotion.md)
- [A standby aborted every transaction that watched an expired key](bugs/standby/standby-aborts-a-watch-of-an-expired-key.md)
- [An old source accepted a subscriber that heard nothing](bugs/standby/standby-accepts-a-subscriber-that-hears-nothing.md)
- [The advised swap replaced a live source unasked](bugs/standby/standby-advised-swap-replaces-a-live-source-unasked.md)
- [The side that was forced last could have the lower epochs](bugs/standby/standby-both-sides-forced-lowers-epochs.md)
- [A standby could not copy a slot of over 1 GiB again](bugs/standby/standby-cannot-copy-a-huge-slot-again.md)
- [A standby counted all due fields at each read](bugs/standby/standby-counts-due-fields-at-each-read.md)
- [A standby counted its keys without STALEREADS](bugs/standby/standby-counts-keys-without-stalereads.md)
- [One dead shard barred a forced promotion, or the end of a stop](bugs/standby/standby-dead-shard-bars-a-promotion.md)
- [A dead shard of the source held up the copy of other slots](bugs/standby/standby-dead-source-shard-holds-up-a-copy.md)
- [A force that was declined left healthy shards stopped](bugs/standby/standby-declined-force-stops-healthy-shards.md)
- [Some reads at a standby still deleted all due fields each time](bugs/standby/standby-due-fields-slow-other-reads.md)
- [An empty node at the lost source blocked a forced promotion](bugs/standby/standby-empty-node-at-the-lost-source-blocks-promotion.md)
- [Reads of a hash with due fields stopped a standby](bugs/standby/standby-expired-fields-stop-the-following.md)
- [A force was refused though the source took no writes](bugs/standby/standby-force-is-refused-though-the-source-takes-no-writes.md)
- [A forced generation followed the tool's clock](bugs/standby/standby-forced-epochs-follow-the-tools-clock.md)
- [A forced promotion changed a slot's function](bugs/standby/standby-forced-promotion-changes-a-slots-function.md)
- [A former standby kept a restarted source waiting](bugs/standby/standby-former-standby-keeps-a-source-waiting.md)
- [A standby's gateway held a repeat under `ONCE` for its whole doubt time](bugs/standby/standby-gateway-holds-a-repeat.md)
- [A half-done restore kept a former source from turning round](bugs/standby/standby-half-done-restore-bars-turning-round.md)
- [An interrupted pairing left a source that never stopped](bugs/standby/standby-interrupted-pairing-leaves-a-source-that-never-stops.md)
- [An interrupted pairing with a used cluster could not be finished](bugs/standby/standby-interrupted-pairing-with-a-used-cluster.md)
- [A former standby followed a source that did not watch it](bugs/standby/standby-interrupted-return-to-an-earlier-standby.md)
- [An interrupted turning round could not be repeated](bugs/standby/standby-interrupted-turning-cannot-be-repeated.md)
- [A value of 400 MiB stalls a standby's source](bugs/standby/standby-large-value-stalls-its-source.md)
- [One large value stopped a standby for good](bugs/standby/standby-large-value-stops-the-following-for-good.md)
- [A paused `quorate standby` replaced a newer standby](bugs/standby/standby-late-lead-replaces-a-newer-standby.md)
- [A paused `quorate standby` took a newer pair's logins](bugs/standby/standby-late-pairing-takes-a-newer-pairs-logins.md)
- [A standby listed a hash whose fields had all expired](bugs/standby/standby-lists-a-hash-whose-fields-are-all-due.md)
- [A new `quorate standby` stopped a source of 0.3.0](bugs/standby/standby-new-tool-stops-a-source-of-0.3.0.md)
- [An old source never stopped once its heir had moved on](bugs/standby/standby-old-source-never-stops-once-its-heir-has-a-new-standby.md)
- [One dead shard hid a promotion from the old source](bugs/standby/standby-old-source-never-stops-while-one-new-shard-is-down.md)
- [An old source on 0.3.0 never stopped after an unpair](bugs/standby/standby-old-source-on-0.3.0-never-stops.md)
- [An old source that could not write never stopped](bugs/standby/standby-old-source-with-one-copy-never-stops.md)
- [A standby that was paired again became the source at a recovery](bugs/standby/standby-paired-again-becomes-the-source-at-a-recovery.md)
- [A partial force left a source writing that the tool could reach](bugs/standby/standby-partial-force-leaves-the-source-writing.md)
- [A partial force stopped the slots that it left out](bugs/standby/standby-partial-force-stops-other-slots.md)
- [A late forced promotion hit a healthy pair](bugs/standby/standby-paused-promote-forces-a-healthy-pair.md)
- [A promotion called a diverged source its standby](bugs/standby/standby-promote-calls-a-diverged-source-its-standby.md)
- [A promotion failed at once during a failover](bugs/standby/standby-promote-fails-during-a-failover.md)
- [A promotion changed the code of a slot's function](bugs/standby/standby-promotion-changes-a-slots-function.md)
- [A promotion that 0.3.0 forced left no rival](bugs/standby/standby-promotion-forced-on-0.3.0-has-no-rival.md)
- [A promotion lost a loaded script](bugs/standby/standby-promotion-loses-a-loaded-script.md)
- [A recovered standby followed slots whose keys it lacked](bugs/standby/standby-recovered-shard-follows-slots-whose-keys-it-lacks.md)
- [A recovery brought an old role back](bugs/standby/standby-recovered-shard-gets-its-old-role-back.md)
- [A forced promotion hid the loss of confirmed writes](bugs/standby/standby-recovered-shard-is-promoted-without-confirmed-writes.md)
- [A refused command changed a pair](bugs/standby/standby-refused-tools-change-a-pair.md)
- [A tool with a slow clock broke a pair](bugs/standby/standby-repeated-with-a-slow-clock-breaks-the-pair.md)
- [A replica of a waiting source counted and listed its keys](bugs/standby/standby-replica-of-a-waiting-source-counts-keys.md)
- [A standby's resharding forgot who had a loaded script](bugs/standby/standby-resharding-forgets-who-has-a-loaded-script.md)
- [A resharding of a half-upgraded standby kept a replaced function](bugs/standby/standby-resharding-in-an-upgrade-keeps-a-function.md)
- [A standby's resharding mislaid a restore's hold](bugs/standby/standby-resharding-mislays-a-restores-hold.md)
- [An old source served just after it restarted](bugs/standby/standby-restarted-old-source-takes-writes.md)
- [A restarted shard served though its cluster had stopped](bugs/standby/standby-restarted-shard-serves-though-its-cluster-has-stopped.md)
- [A standby ran a PUBLISH that was queued before a swap](bugs/standby/standby-runs-a-queued-publish.md)
- [A spare ended the wait of a restarted source](bugs/standby/standby-spare-vouches-for-another-shard.md)
- [`STALEREADS` did not count behind a refused read](bugs/standby/standby-stalereads-behind-a-refusal.md)
- [A turning round could not be repeated once its backup was whole](bugs/standby/standby-turning-after-a-whole-backup-cannot-be-repeated.md)
- [Two pairings at once left a source that never stopped](bugs/standby/standby-two-pairings-at-once.md)
- [Restarted copies waited beside one that had run on](bugs/standby/standby-two-restarted-copies-wait-beside-one-that-ran.md)
- [Two sources for one standby left a source that never stopped](bugs/standby/standby-two-sources-at-once.md)
- [quorate up failed on a standby](bugs/standby/standby-up-fails-on-a-standby.md)
- [A half-upgraded standby brought back a replaced function](bugs/standby/standby-upgrade-brings-back-a-function.md)
- [WAITSTANDBY confirmed a write that was set aside](bugs/standby/standby-waitstandby-confirms-a-discarded-write.md)
- [WAITSTANDBY gave 0 for good after a resharding](bugs/standby/standby-waitstandby-gives-0-for-good-after-a-resharding.md)
- [Subscribers at an old source stayed open after a promotion](bugs/standby/subscribers-go-deaf-after-a-promotion.md)

### Storage

- [Damage to the log was not named, and what lay behind it was deleted](bugs/storage/damage-is-not-named.md)
- [A flipped bit took back a vote, a map or a change of users](bugs/storage/flipped-bit-takes-a-save-back.md)
- [Reads fail while all of a shard's disks hang (open)](bugs/storage/hung-disks-stop-reads.md)
- [A hung ext4 journal stopped the data thread](bugs/storage/hung-journal-stops-reads.md)
- [A joining copy's full disk made its shard refuse writes](bugs/storage/joining-copy-counts-as-a-full-disk.md)
- [A long list kept a full copy from ending, and doubled its memory in a snapshot](bugs/storage/long-list-in-a-snapshot.md)
- [A node stopped if the kernel had no memory for a completion](bugs/storage/lost-completion-stops-the-node.md)
- [A node's own files filled its disk](bugs/storage/own-files-fill-the-disk.md)
- [A resharding was planned on an old figure of free space](bugs/storage/plan-trusts-an-old-disk-figure.md)
- [Two replicas outbid each other for ever beside very slow disks](bugs/storage/rivals-outbid-each-other-beside-slow-disks.md)
- [After a power cut, a shard waited for a copy with a full or slow disk](bugs/storage/shard-waits-for-a-full-or-slow-disk.md)
- [A short log took minutes to load](bugs/storage/short-log-loads-slowly.md)
- [Slow disks stopped a moving range, or had it copied again](bugs/storage/slow-disks-in-a-move.md)
- [Shared names made a snapshot several times its data](bugs/storage/snapshot-outgrows-its-data.md)
- [A torn write took back acknowledged writes that shared its page](bugs/storage/torn-write-harms-synced-ones.md)
- [A run's first save rewrote the only copy of the last one](bugs/storage/twin-file-rewrites-its-only-value.md)
- [`quorate wait` took over 40 s after a disk had hung again and again](bugs/storage/wait-outlasts-a-hung-journal.md)

### Tests

- [The load tool timed out a few requests at a hand-over on a saturated machine](bugs/tests/bench-redirects-to-the-back.md)
- [The check of promises misread two refusals](bugs/tests/check-of-promises-misread-two-refusals.md)
- [`quorate drill` reported lost writes where a node had refused a connection](bugs/tests/drill-takes-a-refused-connection-for-a-write.md)
- [A drill took `OOM` for lost writes](bugs/tests/drill-takes-oom-for-lost-writes.md)
- [Guards that tested something else](bugs/tests/guards-that-tested-something-else.md)
- [The story of a rack's loss on a slow network passed by its seed](bugs/tests/rack-loss-story-passes-by-its-seed.md)
- [Two benchmarks had not ended at their time limits](bugs/tests/two-benchmarks-did-not-end.md)
- [Two tests failed on a busy machine](bugs/tests/two-tests-fail-on-a-busy-machine.md)

### Tools

- [Clusters on one machine each took half of its memory](bugs/tools/clusters-outgrow-their-machine.md)
- [A full copy of lone writes raised a false alarm of lost data](bugs/tools/false-alarm-of-a-full-copy.md)
- [`idle-timeout` closed the connections of `quorate user`](bugs/tools/idle-timeout-closes-a-tool.md)
- [No alert fired while no node reached another](bugs/tools/no-alert-while-no-node-reaches-another.md)
- [A resharding overfilled a shard that was loading](bugs/tools/plan-for-an-unmeasured-shard.md)
- [A plan passed over the disk of a replica that answered late](bugs/tools/plan-passes-over-a-late-replica.md)
- [One rack under two spellings](bugs/tools/rack-labels.md)
- [A name's answer was trusted at any age](bugs/tools/stale-names.md)
- [Status and errors hid that the voters were gone](bugs/tools/status-before-the-voters-are-missed.md)
- [Status called a fenced cluster healthy](bugs/tools/status-hides-the-fence.md)
- [Status was silent about replicas that no peer could dial](bugs/tools/status-is-silent-about-unreached-nodes.md)
- [Two tools failed late at a cluster of 0.2.0](bugs/tools/tools-fail-late-at-a-cluster-of-0.2.0.md)
- [Small ways in which the tools misled](bugs/tools/tools-mislead.md)

## Prototypes

- [check-deputies](prototypes/check-deputies)
- [common-lane](prototypes/common-lane.patch). One lane for all classic channels, which moves when its hub is down. It applies to affb59e8 with `git apply`.
- [deputies](prototypes/deputies.cases)
- [deputies](prototypes/deputies.pml)
- [dictionary-values](prototypes/dictionary-values.patch). JSON strings compressed with a trained dictionary, and bench/dictionary. It applies to 308ef144 with `git apply`.
- [disk-only-copy](prototypes/disk-only-copy.patch). A third copy that lives only on disk, and bench/disk-only. It applies to 308ef144 with `git apply`.
- [draft-0.3.0](prototypes/draft-0.3.0.patch). The draft of release 0.3.0 that never landed, with its journal. It applies to 1ca9f06 with `git apply`.
- [eight-byte-blocks](prototypes/eight-byte-blocks.patch). Small blocks in steps of 8 bytes. It applies to c6d0a0f4 with `git apply`.
- [fewer-wake-ups](prototypes/fewer-wake-ups.patch). Applies to 1ca9f06, after draft-0.3.0.patch.
- [firmer-brake](prototypes/firmer-brake.patch). Holds of up to 1 s for a backup or a move. It applies to 79c390a with `git apply`.
- [gateway-dates-a-half-close](prototypes/gateway-dates-a-half-close.patch). A gateway sends the age of a half-closed client's last data with its pop. It applies to bf1a1867 with `git apply`.
- [gateway-pops-watches-and-narrow-paths](prototypes/gateway-pops-watches-and-narrow-paths.patch). Drafts for a gateway's pops, idle watches and paths that drop large packets. It applies to f4843ef3 with `git apply`.
- [give-up-old-files](prototypes/give-up-old-files.patch). A survivor that a recovery has chosen removes its older files to save its full copy. It applies to 085945f with `git apply`.
- [held-bulletins](prototypes/held-bulletins.patch). Applies to cf762da2.
- [impatient-storm](prototypes/impatient-storm.patch). A test of a storm of impatient TLS clients. It applies to bbc2a11d with `git apply`.
- [io-thread-variants](prototypes/io-thread-variants.patch). Applies to 44213bdb
- [judge-of-spare-feeds](prototypes/judge-of-spare-feeds.patch). A more exact judge of needless closes in the gateway's simulator. It applies to a69310f2 with `git apply`.
- [large-replies](prototypes/large-replies.patch). The fetching of large replies on private links, from 65985b8 and 40e46d7. It applies to 189c1ed with `git apply`.
- [log-first-timing-only](prototypes/log-first-timing-only.patch). Applies to 119f35b. It is unsafe, and is kept for its timing only: see journal/loggers.md.
- [no-probation-after-leaving](prototypes/no-probation-after-leaving.patch). Applies to 5da3d9ab.
- [overload-mean-cost](prototypes/overload-mean-cost.patch). Applies to e46f00f5.
- [parallel-load](prototypes/parallel-load.patch). Loads on several threads, without sessions. It applies to 119f35b with `git apply`.
- [round-cost-switches](prototypes/round-cost-switches.patch). Applies to 36a56584
- [round-switches](prototypes/round-switches.patch). Applies to ca5535d9. X_NICE, X_GAP, X_GATHER, X_LATEFAIL and X_PLAIN are environment variables.
- [seal-probe](prototypes/seal-probe.patch). Applies to 119f35b0.
- [stalled-threads](prototypes/stalled-threads.patch). Applies to 1e66e469.
- [stand-in-lanes](prototypes/stand-in-lanes.pml)
- [turn-estimate](prototypes/turn-estimate.patch). Applies to 44213bdb
