"""An OPTIN client sends CLIENT CACHING YES inside MULTI, or just before another CLIENT subcommand, and then reads a key.
The read must succeed and be tracked, as at Valkey. The control sends the choice straight before the read."""

import kit
from field_kit import Caching

YES, GET = ["CLIENT", "CACHING", "YES"], ["GET", "k"]
with kit.cluster(shards=1, settings=["maxmemory=200mb"]) as (root, nodes), kit.gw(nodes) as gateway:
    port, wrong = kit.owner(nodes, "k")[0]["port"], []
    for where, p in (("node", port), ("gateway", gateway.port)):
        for what, commands in (
            ("inside MULTI", [["MULTI"], YES, GET, ["EXEC"]]),
            ("before TRACKINGINFO", [YES, ["CLIENT", "TRACKINGINFO"], GET]),
        ):
            c = Caching(p, "OPTIN")
            reply = c.pipeline([YES, GET] if kit.CONTROL else commands)[-1]
            assert kit.ask(port, "SET", "k", what) == "OK"
            if isinstance(reply, kit.Error) or not c.told("k"):
                wrong.append(
                    f"{what} at a {where}: {reply[:9] if isinstance(reply, kit.Error) else 'not tracked'}"
                )
kit.end(not wrong, f"{len(wrong)} of 4 reads went wrong: {wrong}")
