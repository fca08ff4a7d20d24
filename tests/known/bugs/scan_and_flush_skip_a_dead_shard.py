"""redis-py's cluster client connects while one shard is down, and scans as that shard returns. In a second outage another sends FLUSHALL. Each must cover every key,
or raise an error. The control keeps the shard up. It needs redis-py, in the `python` of VALKEY_BIN."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, C, children, cluster, command_of, end, gw, owner, tool, until

RINGS = tempfile.TemporaryDirectory(dir="/dev/shm")
os.environ["QUORATE_RING_FOLDER"] = RINGS.name


def crash(nodes, power=False):
    """Kills these nodes at one moment. With `power`, their rings go too."""
    for number in signal.SIGSTOP, signal.SIGKILL:
        for n in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(n["pid"], number)
    time.sleep(0.2)
    for ring in Path(RINGS.name).glob("quorate-ring-*") if power else ():
        with contextlib.suppress(FileNotFoundError):
            if ring.open("rb").read(4096).split(b"\0")[0].decode() in [n["dir"] for n in nodes]:
                ring.unlink()


CLIENT = """import json, sys, redis
try:
    try: r = redis.RedisCluster(host="127.0.0.1", port=int(sys.argv[1]))
    finally: print(flush=True); sys.stdin.readline()
    print(json.dumps(len(set(r.scan_iter(count=1000))) if sys.argv[2] == "scan" else bool(r.flushall())))
except Exception as e: print(json.dumps("error: " + repr(e)[:80]))"""
with cluster(shards=5) as (root, nodes), gw(nodes) as g, children() as spawn:
    keys = [f"k{i}" for i in range(5000)]
    c = C(g.port, 40)
    c.pipeline([["SET", k, 1] for k in keys])
    got = {}
    p, replicas = owner(nodes, "k")
    shard = [p, *replicas]
    argv = [command_of(n) for n in shard]
    other = next(n["port"] for n in nodes if n not in shard)

    def bring_back():
        for n, a in () if CONTROL else zip(shard, argv):
            n["pid"] = spawn(a).pid
        assert until(lambda: isinstance(c("EXISTS", *keys), int), 20)
        tool("wait", f"127.0.0.1:{p['port']}", timeout=30)

    for job in "scan", "flush":
        if not CONTROL:
            crash(shard)
            time.sleep(4)
        client = subprocess.Popen(
            [os.environ["VALKEY_BIN"] + "/python", "-c", CLIENT, str(other), job],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        client.stdout.readline()
        if job == "scan":
            bring_back()
        got[job] = json.loads(client.communicate("\n", timeout=60)[0])
    bring_back()
    left = c("EXISTS", *keys)
    end(
        (isinstance(got["scan"], str) or got["scan"] == 5000) and (isinstance(got["flush"], str) or not left),
        f"the scan gave {got['scan']} of 5000 keys; FLUSHALL gave {got['flush']}, and {left} keys came back",
    )
