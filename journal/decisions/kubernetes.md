# Running under Kubernetes

**Tools and operations:** Running under Kubernetes.

A model tester could not deploy 0.2.1 under Kubernetes. There was no image or chart, probes could not pass `tls-auth-clients`, and a second `quorate create` failed.

## Decisions

**`http-port` is plain, has no login, and serves three paths.** A password on a plain port would cross the network in the clear, and a probe has no certificate. Metrics can name users, so the port is off by default.
It runs on the serving thread, so `/live` still proves that thread. It has 32 places of its own, and a further connection closes the oldest.

**One StatefulSet, and an init container that reads the machine's labels.** A StatefulSet for each zone would need no rights, but an upgrade would roll all of them at once, and so all copies of a shard.
Labels that Kubernetes copies to the pod need no rights either, but a feature gate in 1.34, so that way is a value. Only the chosen ways were built.

**The job is no hook.** `helm install --wait` runs hooks once pods are ready, which they are only after the job. `--if-absent` is a flag, since a person who names a node of another cluster should still get an error.

**The tests use the real controllers.** A script that imitates a StatefulSet would test our idea of one. A control plane starts in about 3 s, so each test has its own.

## What the tests found

| Finding | Evidence | Change |
| --- | --- | --- |
| `quorate bench` waited for look-ups with requests unsent, and went on dialling a pod's old address | With look-ups of 0.6 s, 3 of 3 rolling updates left writes in doubt, and one had an outage of 10.5 s | It looks names up beside its work, and again after a second of silence. With that alone, 3 of 6 updates on a busy machine still had writes in doubt |
| A stopping primary closed a direct client 200 ms after its last redirect, or after 2 s | Those three runs | While such a client keeps its connection, the node waits for 3 s of quiet, and 5 s at most. Then 0 of 6 had an error. The drill `rolling-restart` took 45 s in place of 29 s, in one run each, and 57 s when replicas waited too |
| Tools gave up at a name's first address | A Service's name lists dead pods too | They try each address for a share of the timeout |
| Pods that are deleted together stop a moment apart, so a primary drops a replica first. If that primary stays away, its shard stays down | It showed with SIGTERM and with SIGKILL | None. It needs a new rule for when one folder proves itself. `recover` lost nothing, and `tests/known/bugs/` has the case |

One wrong guess: a replaced gateway seemed to cost 21 s. The tests had given clients the pod's address in place of a Service's. With address translation it cost 0.16 s.

The tests' first load had one request in flight on each of six connections. On a machine at eight times its cores it fell 17 s behind before any fault, and timed out. The load now pipelines at the same rate.

## A closed standard error

A node that started with closed streams gave their numbers to its folder and its sockets. The command line now opens `/dev/null` in their place before it does anything else.
