"""With max-request-size under 1 MiB, a client pipelines two writes that are too long. Both must be refused at once.
--control makes them longer than 1 MiB, so that they take private links."""

import re
import threading
import time
import urllib.request

from kit import CONTROL, C, cluster, end, gw

with cluster(shards=1, settings=["max-request-size=100kb"]) as (root, nodes), gw(nodes) as g:
    c, other, done, waits = C(g.port, 60), C(g.port, 60), threading.Event(), []

    def write():
        while not done.wait(0.01):
            began = time.time()
            assert isinstance(other("INCR", "n"), int)
            waits.append(time.time() - began)

    c("SET", "a", 1)
    threading.Thread(target=write, daemon=True).start()
    began = time.time()
    replies = c.pipeline([("SET", key, "x" * (1100000 if CONTROL else 200000)) for key in "ab"])
    took = time.time() - began
    time.sleep(0.1), done.set(), time.sleep(0.1)
    lost = re.search(
        r"^quorate_gateway_links_lost_total (\d+)",
        urllib.request.urlopen(f"http://127.0.0.1:{g.port}/metrics").read().decode(),
        re.M,
    )[1]
    end(
        all(r.startswith("ERR") for r in replies),
        f"after {took:.1f} s: {replies}; {lost} links broke under requests; another client's longest wait was {max(waits):.2f} s",
    )
