"""WAITAOF must answer 0 if a write that it covers was redirected while replies were off.

One connection turns its replies off, writes a key of another shard, and turns them on. It then pipelines a GET and WAITAOF 1 2 0.
The second case does the same with a write that is refused for memory. --control leaves the GET out.
"""

from kit import CONTROL, C, ask, cluster, end, owner

with cluster(shards=2, settings=["ack-after=memory", "maxmemory=32mb"]) as (root, nodes):
    primary, _ = owner(nodes, "here")
    elsewhere = next(k for k in (f"hold:{i}" for i in range(100)) if owner(nodes, k)[0] != primary)
    wrong = 0
    for case, key in (("redirected", elsewhere), ("refused for memory", "{here}hold")):
        if case != "redirected":
            assert ask(primary["port"], "SET", "{here}ballast", "x" * (40 << 20)) == "OK"
            assert ask(primary["port"], "WAITAOF", 1, 2, 0) == [1, 2]
        for _attempt in range(5):
            c = C(primary["port"])
            c.send(("CLIENT", "REPLY", "OFF"), ("SET", key, "12.50"), ("CLIENT", "REPLY", "ON"))
            assert c.read() == "OK"
            answer = c.pipeline(([] if CONTROL else [("GET", "here")]) + [("WAITAOF", 1, 2, 0)])[-1]
            value = ask(primary["port"], "GET", key)
            print(f"{case}: WAITAOF answers {answer}, and the key holds {value}")
            wrong += value is None and answer != [0, 0]
    end(wrong == 0, f"{wrong} of 10 WAITAOFs confirmed a write that never happened")
