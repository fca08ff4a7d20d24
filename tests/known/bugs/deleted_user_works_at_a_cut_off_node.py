"""A user is deleted while one node is down. That node then runs while it hears no other."""

import os
import signal
import tempfile
import time

from kit import C, Error, cluster, end, owner, signal_all, tool

with tempfile.TemporaryDirectory() as d:
    env = {**os.environ, "QUORATE_PASSWORD": "admin-pw"}
    open(f"{d}/old", "w").write("old-password\n")
    open(f"{d}/app", "w").write("app-password\n")
    with cluster(shards=1, env=env) as (root, nodes):
        p, (x, y) = owner(nodes, "k", "admin-pw")
        seed = f"127.0.0.1:{p['port']}"
        print(tool("user", seed, "leaver", "on ~* &* +@all", "--add-password-file", f"{d}/old", env=env))
        print(
            tool("user", seed, "app", "on ~* +@all -@dangerous", "--add-password-file", f"{d}/app", env=env)
        )
        a = C(p["port"])
        a("AUTH", "admin-pw")
        a("SET", "rider:alice@example.com", "card-4242")
        time.sleep(1)
        slot = a("CLUSTER", "KEYSLOT", "rider:alice@example.com")
        signal_all([x], signal.SIGSTOP)
        time.sleep(3)
        print(tool("user", seed, "leaver", "--delete", env=env))
        signal_all([p, y], signal.SIGSTOP)
        signal_all([x], signal.SIGCONT)
        time.sleep(4)  # x is cut off.
        c = C(x["port"])
        print("AUTH:", c("AUTH", "leaver", "old-password"))
        names = c("CLUSTER", "GETKEYSINSLOT", slot, 10)
        print("GETKEYSINSLOT:", names, "DBSIZE:", c("DBSIZE"))
        print(
            "ACL LIST:",
            len(c("ACL", "LIST")),
            "users.  SETUSER:",
            c("ACL", "SETUSER", "default", ">old-password"),
            " CONFIG SET:",
            c("CONFIG", "SET", "maxmemory", "1mb"),
        )
        signal_all([p, y], signal.SIGCONT)
        time.sleep(12)  # The cut ends.
        print("leaver afterwards:", C(x["port"])("AUTH", "leaver", "old-password"))
        c = C(x["port"])
        print("default with the revoked password:", c("AUTH", "old-password"))
        c("READONLY")
        value = c("GET", "rider:alice@example.com")
        print("GET at the replica:", value, "; status:", tool("status", seed, env=env)[0])
        end(isinstance(names, Error) and value != "card-4242", f"names {names}, value {value}")
