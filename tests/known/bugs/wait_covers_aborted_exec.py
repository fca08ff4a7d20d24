"""WAIT and WAITAOF must answer 0 if a write that they cover was refused for memory while replies were off.

A connection with replies off sends MULTI and a SET. Another client fills the shard. The first then sends EXEC, which is refused for memory, and WAITAOF.
--control fills the shard before the SET is queued.
"""

import time

from kit import CONTROL, C, ask, cluster, end, owner, until

with cluster(shards=1, settings=["maxmemory=32mb"]) as (root, nodes):
    port = owner(nodes, "hold")[0]["port"]

    def fill():
        return ask(port, "SET", "ballast", "x" * (40 << 20)) == "OK"

    wrong = 0
    for wait, nothing in [(("WAIT", 2, 1000), 0), (("WAITAOF", 1, 2, 1000), [0, 0])] * 3:
        ask(port, "DEL", "ballast")
        assert until(lambda: ask(port, "SET", "probe", 1) == "OK", 5)
        assert not CONTROL or fill()
        c = C(port)
        c.send(("CLIENT", "REPLY", "OFF"), ("MULTI",), ("SET", "hold", "12.50"))
        time.sleep(0.1)
        assert CONTROL or fill()
        c.send(("EXEC",), ("CLIENT", "REPLY", "ON"))
        assert c.read() == "OK"
        answer, value = c(*wait), ask(port, "GET", "hold")
        print(f"{wait[0]} answers {answer}, and the key holds {value}")
        wrong += value is None and answer != nothing
    end(wrong == 0, f"{wrong} of 6 waits confirmed a transaction that never happened")
