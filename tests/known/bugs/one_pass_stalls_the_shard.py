"""One KEYS takes a costly pattern over every key of a shard. Another client's writes must not pause for over 10 s.

With --control the pattern is plain text.
"""

import signal

from kit import CONTROL, C, cluster, end, owner, signal_all

with cluster(shards=1, replicas=0, settings=["maxmemory=1gb"]) as (root, nodes):
    port = owner(nodes, "k")[0]["port"]
    lister, writer = C(port), C(port)
    for first in range(0, 40_000, 1000):
        lister.pipeline([("SET", "a" * 4000 + str(n), 1) for n in range(first, first + 1000)])
    lister.send(("KEYS", "b" if CONTROL else "*" + "[ab]" * 60 + "b*"))
    lister.ready(0.2)
    writer.send(("SET", "k", 1))
    answered = writer.ready(10)
    signal_all(nodes, signal.SIGKILL)
    end(answered, f"the write was answered within 10 s: {answered}")
