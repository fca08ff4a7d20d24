"""The name of a replica that its peers have reached begins to give an address at which nothing listens.
Right: status names that node among its problems within 30 s. In the control the node also restarts, so that no peer has reached it yet."""

import json

from kit import CONTROL, end, until
from pods_kit import Pods

with Pods(3) as pods:
    (primary,) = pods.primaries()
    replica = next(pod for pod in pods if pod is not primary)
    node = replica("CLUSTER", "MYID")
    pods.names.table[replica.name] = ["127.9.9.9"]
    if CONTROL:
        replica.stop()
        replica.start(name_lag=600)

    def problems():
        return [
            p["kind"] for p in json.loads(primary("QUORATE", "STATUS"))["problems"] if p.get("node") == node
        ]

    reported = until(lambda: "unreached" in problems(), 30)
    end(reported or problems(), f"status gives these problems for the node: {problems()}")
