"""A user who may administer and import, but may not use ACL, runs `quorate unpair`.
If the command says "Nothing was changed", the pair must go on confirming writes. The control leaves the command out."""

import time

import kit
from user_kit import must, put

SMALL = dict(shards=1, settings=["maxmemory=100mb"])
with kit.cluster(**SMALL) as (root, nodes), kit.cluster(port=9100, **SMALL):
    east, west, password, said = "127.0.0.1:9000", "127.0.0.1:9100", put(root / "password", "a" * 32), ""
    must(
        "user",
        east,
        "backup",
        "on +@admin +@connection +cluster +info +quorate -acl",
        "--add-password-file",
        password,
    )
    must("standby", west, "--of", east)
    if not kit.CONTROL:
        said = kit.tool("unpair", east, "--yes", "--user", "backup", "--password-file", password, timeout=60)[
            1
        ]
    time.sleep(2)
    client = kit.C(kit.owner(nodes, "k")[0]["port"], 30)
    assert client("SET", "k", "v") == "OK"
    confirmed = client("WAITSTANDBY", 10000)
    state = kit.tool("status", "--strict", east)
kit.end(
    confirmed == 1 or (not kit.CONTROL and "nothing was changed" not in said.lower()),
    f"WAITSTANDBY 10000 gave {confirmed}; the command had said {said.splitlines()[:1]}; status exits with {state[0]}: {state[1].splitlines()[-1]}",
)
