"""A full copy must end while writes go on, and its folder must stay within 3.5 times the data plus 1.5 GiB.

A shard holds 100,000 strings of 1 KB. Its primary sends to its replicas at 1 Gbit/s in all (this needs tc). 32 connections overwrite 16 keys of 4 KB, in pipelines of 32.
A replica loses its data and starts again, and gets 40 s for what takes about a second on that link. It needs 4 GB of disk. --control writes through one connection.
"""

import glob
import multiprocessing
import os
import signal
import subprocess
import time

from kit import CONTROL, C, ask, children, cluster, command_of, end, owner, status, until


def overwrite(port, connections, seconds):
    batch = C.encode(*[("SET", f"hot{i % 16}", "x" * 4096) for i in range(32)])
    clients = [C(port, 30) for _ in range(connections)]
    limit = time.time() + seconds
    for c in clients:
        c.s.sendall(batch)
    while time.time() < limit:
        for c in clients:
            for _ in range(32):
                c.f.readline()
            c.s.sendall(batch)


with cluster(shards=1, settings=["maxmemory=1gb"]) as (root, nodes), children() as spawn:
    c = C(owner(nodes, "k")[0]["port"])
    for i in range(0, 100_000, 1000):
        assert set(c.pipeline([("SET", f"k{j}", "v" * 1000) for j in range(i, i + 1000)])) == {"OK"}

    def in_sync():
        return len(status(primary["port"])["shards"][0]["in_sync"])

    primary, _ = owner(nodes, "k")
    assert until(lambda: in_sync() == 3, 20)
    primary, (replica, _) = owner(nodes, "k")
    for rule in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 1gbit burst 256k cburst 256k quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip sport {primary['port'] + 10000} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *rule.split()], check=True)
    command = command_of(replica)
    os.kill(replica["pid"], signal.SIGINT)
    assert until(lambda: in_sync() == 2, 10)
    time.sleep(1)
    for name in glob.glob(replica["dir"] + "/log-*") + glob.glob(replica["dir"] + "/snapshot*"):
        os.remove(name)
    writer = multiprocessing.Process(
        target=overwrite, args=(primary["port"], 1 if CONTROL else 32, 50), daemon=True
    )
    writer.start()
    time.sleep(1)
    began = time.time()
    node = spawn(command, cwd=root)
    back = until(lambda: in_sync() == 3, 40)
    took, keys = time.time() - began, ask(replica["port"], "DBSIZE")
    assert writer.is_alive()
    writer.kill()
    folder = subprocess.getoutput(f"du -sm {replica['dir']}").split()[0]
    node.send_signal(signal.SIGINT)
    node.wait(35)
    end(
        back,
        f"The replica was {'in sync' if back else 'still not in sync'} after {took:.0f} s, with {keys} of 100016 keys and a folder of {folder} MiB",
    )
