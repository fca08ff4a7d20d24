"""After a swap of roles, a client repeats a ONCE at the old source. It must get the first reply or hear of the standby.

With --control the token is a new one.
"""

from kit import CONTROL, ask, cluster, end, tool

with cluster(shards=1, replicas=0), cluster(shards=1, replicas=0, port=9100):
    assert tool("standby", "127.0.0.1:9100", "--of", "127.0.0.1:9000")[0] == 0
    assert ask(9000, "ONCE", "{a}old", 600_000, "INCR", "{a}") == 1
    assert tool("promote", "127.0.0.1:9100")[0] == 0
    again = ask(9000, "ONCE", "{a}new" if CONTROL else "{a}old", 600_000, "INCR", "{a}")
    end(again == 1 or "is not the source" in again, f"the repeat got {again}")
