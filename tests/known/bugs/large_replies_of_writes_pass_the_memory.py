"""A gateway's client pipelines 100 writes with replies of 4 MB after some small replies, and reads steadily.

It must get them all, within --memory. With --control they are reads.
"""

import contextlib
import time

from kit import CONTROL, C, Error, cluster, end, gw

MEMORY, OWN = 64, 16  # In MB. The second is for the program itself.
with cluster(shards=1) as (root, nodes), gw(nodes, 8990, "--memory", str(MEMORY)) as gateway:
    client, replies = C(gateway.port), 0
    assert client("SET", "big", b"x" * (4 << 20)) == "OK"
    request = ["GET"] if CONTROL else ["GETEX"]
    for _ in range(100):
        client(*request, "small")
    client.send(*[[*request, "big"]] * 100)
    with contextlib.suppress(ConnectionError):
        while replies < 100 and not isinstance(client.read(), Error):
            replies += 1
            time.sleep(0.02)
    status = dict(line.split(":") for line in open(f"/proc/{gateway.pid}/status"))
    peak = int(status["VmHWM"].split()[0]) // 1024
    end(replies == 100 and peak < MEMORY + OWN, f"{replies} of 100 replies, and a peak of {peak} MB")
