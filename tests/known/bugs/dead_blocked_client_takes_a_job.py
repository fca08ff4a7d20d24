"""A client that has closed its connection must not take a job, however much it had pipelined behind its BLPOP.

It sends BLPOP and 1.1 MB more, and closes. Two seconds later a job is pushed, which must stay in the list.
It is tried at a node and through a gateway, and at Valkey too if VALKEY_BIN is set. With --control 0.9 MB follow the BLPOP.
"""

import os
import subprocess
import tempfile
import time

from kit import CONTROL, C, cluster, end, gw, owner, until

SIZE = 900_000 if CONTROL else 1_100_000


def job_stays(port, queue):
    worker = C(port)
    worker.send(
        ("BLPOP", queue, 0), *[("SET", f"{queue}:result:{i}", "x" * 1000) for i in range(SIZE // 1050)]
    )
    time.sleep(0.5)
    worker.close()
    time.sleep(2)
    assert C(port)("RPUSH", queue, "job") == 1
    time.sleep(0.5)
    return C(port)("LLEN", queue) == 1


with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
    gw(nodes) as gateway,
):
    stays = {
        "node": job_stays(owner(nodes, "{a}")[0]["port"], "{a}"),
        "gateway": job_stays(gateway.port, "{b}"),
    }
    if "VALKEY_BIN" in os.environ:
        with subprocess.Popen(
            [f"{os.environ['VALKEY_BIN']}/valkey-server", "--port", "8000", "--save", ""],
            cwd=root,
            stdout=subprocess.DEVNULL,
        ) as valkey:
            try:
                assert until(lambda: C(8000)("PING"), 5)
                print("At Valkey the job stays:", job_stays(8000, "{c}"))
            finally:
                valkey.kill()
    end(all(stays.values()), f"The job stays in its list: {stays}")
