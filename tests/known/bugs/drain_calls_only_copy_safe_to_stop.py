"""`quorate drain` says "drained, and safe to stop" of a node that has a shard's only copy, if that node is briefly out of reach.

The cluster has shards of one copy, and a spare. A node is paused for three seconds, during which its machine is drained. It then
wakes, serves again, and is stopped and wiped, as "Replace a machine" goes on. With --control it is never paused.
"""

import shutil
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, ask, children, cluster, end, owner, signal_all, status, until

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=5, replicas=0, settings=[f"ring-folder={rings}"]) as (root, nodes),
    children() as spawn,
):
    node, _ = owner(nodes, "{a}")
    other = next(n for n in nodes if n != node)
    at = f"127.0.0.1:{other['port']}"
    spawn([QUORATE, "node", "--dir", root / "spare", "--port", "9020", "--ring-folder", rings, "--join", at])
    assert C(node["port"]).pipeline([("SET", f"{{a}}{i}", i) for i in range(1000)]) == ["OK"] * 1000
    assert until(lambda: len(status(other["port"])["nodes"]) == 6, 10)
    if not CONTROL:
        signal_all([node], signal.SIGSTOP)
        time.sleep(3)
    drain = subprocess.Popen(
        [QUORATE, "drain", at, "--node", f"127.0.0.1:{node['port']}", "--timeout", "20"],
        stdout=subprocess.PIPE,
        text=True,
    )
    time.sleep(1)
    signal_all([node], signal.SIGCONT)
    print(drain.communicate()[0].strip())
    if drain.returncode != 0:
        end(True, "the drain did not say that the node is safe to stop")
    time.sleep(3)
    print(
        "then it is:",
        [(n["role"], n["draining"]) for n in status(other["port"])["nodes"] if n["id"] == node["id"]],
    )
    signal_all([node], signal.SIGINT)
    time.sleep(2)
    shutil.rmtree(node["dir"])
    time.sleep(3)
    try:
        reply = ask(other["port"], "GET", "{a}1")
    except OSError as error:
        reply = error
    end(reply == "1", f"drain exited with 0. After the node is removed, GET gives: {reply}")
