# What the systemd unit does, and why a restart needs `quorate wait`

**Tools and operations:** Report READY on listening, and wait by a separate command.

**READY means listening, not caught up.** Holding READY back until the node is in sync would make `systemctl restart` a
complete step of a rolling upgrade. But a node in no cluster, or in one that is waiting for its other machines to boot,
would then never finish starting, and systemd would kill it. So the waiting is a separate command. It asks the restarted
node itself, because another node's STATUS can still say `ok` from before the stop.

**The watchdog is slow on purpose.** Restarting a frozen node helps clients that never leave its address, which argues for
a few seconds. But the data thread feeds the watchdog, and a node may compute one command for 60 s without being failed
over. A shorter watchdog would bring back that false failover, so the default is 75 s, and the manual says when to lower it.

**The package restarts nothing.** Debian's habit of restarting a service on upgrade, run on all machines at once, would stop
every copy of a shard together.

## What trying the manual found

Each step was run on 9 to 12 nodes under 5,000 checked operations a second, as the package's user. Two runs of a rolling
restart, a drain, a replaced machine, an emptied disk and resharding both ways gave no error, and a longest write pause of
17 and 26 ms. The first run of the disaster step failed: its three seeds were a machine that had been replaced and two nodes
of the destroyed shard, so the emptied nodes could not find the cluster. The manual now says to keep `join` current.

## Under a real systemd

A test plays systemd's part of the notify protocol. The package itself was tried once in an emulated machine (QEMU, Debian 12,
Linux 6.1, systemd 252) with three nodes and `ack-after disk`, by the manual's own commands. Nothing needed a change.

| Step | Outcome |
| --- | --- |
| Install, enable, create | The nodes run as `quorate` with io_uring, and the bus and votes threads at nice -10 |
| `systemctl restart` of each, with `quorate wait` | No write lost. The emulator could not keep up with the load, so its timings mean nothing |
| `kill -9`; `SIGSTOP` | Restarted at once; killed by the watchdog and restarted |
| SIGINT to all, then a start | No restart in between, no ring left, and the data is back |
| A bad setting | `systemctl start` fails, and the journal names the setting |
| The emulator is killed just after a write, and booted again | The cluster comes back by itself, with that write |
| Removing the package | The nodes stop, and their folders stay |
