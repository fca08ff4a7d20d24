"""No fault. An open cluster gets a password. 5 s later a new client comes to a gateway with none. --control leaves out the earlier client, whose link it uses."""

import time

from kit import CONTROL, C, Error, ask, cluster, end, gw, tool

with cluster(shards=1) as (root, nodes):
    open(f"{root}/p", "w").write("pw\n")
    ask(9000, "SET", "k", "secret")
    assert tool("user", "127.0.0.1:9000", "ops", "on ~* +@all", "--add-password-file", f"{root}/p")[0] == 0
    with gw(nodes) as g:
        if not CONTROL:
            earlier = C(g.port)
            earlier("GET", "k")
        assert (
            tool(
                "user",
                "127.0.0.1:9000",
                "default",
                "--add-password-file",
                f"{root}/p",
                "--user",
                "ops",
                "--password-file",
                f"{root}/p",
            )[0]
            == 0
        )
        time.sleep(5)
        assert ask(9000, "GET", "k").startswith("NOAUTH")
        c = C(g.port)
        first = c("GET", "k")
        if first == "secret":
            time.sleep(12)
            first = [first, c("SET", "k", "mine")]
        end(isinstance(first, Error), f"a new client with no password got {first}")
