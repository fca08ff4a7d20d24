"""An OPTIN client sends CLIENT CACHING YES, CLIENT TRACKING ON OPTIN and GET. As in Valkey, no CLIENT command may use up the choice.
The control leaves the second command out."""

import os
import subprocess

from field_kit import Caching
from kit import CONTROL, ask, cluster, end, gw, until


def told(port):
    c = Caching(port, "OPTIN")
    c.pipeline(
        [("CLIENT", "CACHING", "YES"), *[("CLIENT", "TRACKING", "ON", "OPTIN")] * (not CONTROL), ("GET", "k")]
    )
    assert ask(port, "INCR", "k") > 0
    return c.told("k", 1)


with cluster(shards=1, replicas=0, settings=["maxmemory=200mb"]) as (root, nodes), gw(nodes) as g:
    heard = {"node": told(9000), "gateway": told(g.port)}
    if "VALKEY_BIN" in os.environ:
        with subprocess.Popen(
            [os.environ["VALKEY_BIN"] + "/valkey-server", "--port", "8900"],
            cwd=root,
            stdout=subprocess.DEVNULL,
        ) as valkey:
            heard["Valkey"] = until(lambda: told(8900), 2)
            valkey.kill()
end(all(heard.values()), f"told of the change: {heard}")
