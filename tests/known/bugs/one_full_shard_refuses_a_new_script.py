"""One shard is at maxmemory, and has over 4 MiB of scripts. A gateway must still load a script for the others.

With --control the scripts take 1 MiB.
"""

from kit import CONTROL, C, Error, cluster, end, gw

with cluster(shards=2, replicas=0, settings=["maxmemory=30mb"]) as (root, nodes), gw(nodes) as gateway:
    client = C(gateway.port)
    for n in range(10 if CONTROL else 50):
        assert not isinstance(client("SCRIPT", "LOAD", f"return {n} --" + "x" * 100_000), Error)
    assert any(client("SET", f"{{a}}{n}", "x" * 100_000) != "OK" for n in range(1000))
    answer = client("SCRIPT", "LOAD", "return 'new'")
    end(not isinstance(answer, Error), f"SCRIPT LOAD gives {answer}")
