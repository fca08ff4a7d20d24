"""A gateway is paused for 130 ms. Meanwhile a blocked consumer closes, and 100 ms later a producer pushes. The control has no pause."""

import os
import time

from kit import CONTROL, C, cluster, end, gw

with cluster(shards=1, settings=["maxmemory=100mb"]) as (root, nodes), gw(nodes) as g:
    producer, lost = C(g.port), 0
    assert producer("RPUSH", "first", 1) == 1
    for i in range(20):
        consumer = C(g.port)
        consumer.send(("BLPOP", f"q:{i}", 0))
        time.sleep(0.3)
        os.kill(g.pid, 0 if CONTROL else 19)
        time.sleep(0.03)
        consumer.close()
        time.sleep(0.1)
        producer.send(("RPUSH", f"q:{i}", "job"))
        os.kill(g.pid, 18)
        assert producer.read() == 1
        time.sleep(0.2)
        lost += producer("LLEN", f"q:{i}") == 0
    end(lost == 0, f"{lost} of 20 acknowledged jobs went to a consumer that had closed before they were sent")
