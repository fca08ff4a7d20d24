"""A status that is asked for just after two racks of three have frozen must not show every shard as ok. --control waits first."""

import json
import signal
import time

from kit import CONTROL, cluster, end, signal_all, tool

with cluster() as (root, nodes):
    away = [node for node in nodes if node["rack"] != nodes[0]["rack"]]
    signal_all(away, signal.SIGSTOP)
    try:
        time.sleep(10 if CONTROL else 0)
        report = json.loads(tool("status", "--json", f"127.0.0.1:{nodes[0]['port']}")[1])
    finally:
        signal_all(away, signal.SIGCONT)
    states = [shard["state"] for shard in report["shards"]]
    end("ok" not in states, f"the shards are {states}")
