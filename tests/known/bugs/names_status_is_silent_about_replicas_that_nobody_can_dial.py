"""Both replicas of a shard restart in turn at new addresses, and their names go on giving the old ones. Later the primary crashes.

In the control the names follow at once. Right: status warns before the crash, or else the shard takes writes within 10 s of it.
"""

import signal
import time

from kit import CONTROL, C, end, tool, until
from pods_kit import Pods

with Pods(7, flags=["--maxmemory", "64mb"]) as pods:
    pods.gateway()
    shard = next(
        r for r in pods[0]("CLUSTER", "SLOTS") if r[0] <= pods[0]("CLUSTER", "KEYSLOT", "trip") <= r[1]
    )
    primary, *replicas = (next(p for p in pods if p.name == node[0]) for node in shard[2:])
    for replica in replicas:
        replica.stop()
        replica.start(name_lag=0 if CONTROL else 3600)
        time.sleep(6)
    time.sleep(30)
    code, text = tool("status", f"{primary.name}:7000")
    print(*text.splitlines()[-2:], sep="\n")
    primary.stop(signal.SIGKILL)
    began = time.time()
    served = until(lambda: C(6379, 3)("SET", "trip", 1) == "OK", 25)
    took = time.time() - began
warned = code != 0 or "Nothing is wrong" not in text
end(
    warned or took <= 10,
    f"status exited with {code} and {'warned' if warned else 'said that nothing is wrong'}; "
    f"after the crash {'the first write took' if served else 'no write succeeded in'} {took:.1f} s",
)
