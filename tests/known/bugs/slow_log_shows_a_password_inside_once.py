"""A client wraps ACL SETUSER in ONCE, which is refused. The slow log must not show the password.

With --control the command is sent by itself.
"""

from kit import CONTROL, ask, cluster, end

with cluster(shards=1, replicas=0, settings=["slowlog-log-slower-than=0"]):
    ask(9000, *([] if CONTROL else ["ONCE", "token", 1000]), "ACL", "SETUSER", "fares", ">swordfish")
    shown = "swordfish" in str(ask(9000, "SLOWLOG", "GET", 128))
    end(not shown, f"the password is shown: {shown}")
