"""`quorate standby` is run again on a working pair, as security.md's operator at the standby, and is refused with "Nothing was changed". The source then hands over.
The standby must go on following. The control leaves the refused command out."""

import time

import kit
from user_kit import must, put

SMALL = dict(shards=1, settings=["maxmemory=100mb"])
with kit.cluster(**SMALL) as (root, nodes), kit.cluster(port=9100, **SMALL):
    east, west, password, said = "127.0.0.1:9000", "127.0.0.1:9100", put(root / "password", "a" * 32), ""
    must(
        "user",
        west,
        "operator",
        "on +@admin +@connection +cluster +info +quorate -cluster|getkeysinslot -quorate|export -quorate|import -acl",
        "--add-password-file",
        password,
    )
    must("user", east, "admin", "on ~* &* +@all", "--add-password-file", password)
    must("standby", west, "--of", east)
    if not kit.CONTROL:
        status, said = kit.tool(
            "standby",
            west,
            "--of",
            east,
            "--user",
            "operator",
            "--source-user",
            "admin",
            "--password-file",
            password,
            timeout=80,
        )
        assert status == 1, said
    assert kit.ask(kit.owner(nodes, "k")[1][0]["port"], "CLUSTER", "FAILOVER") == "OK"
    time.sleep(3)
    client = kit.C(kit.owner(nodes, "k")[0]["port"], 30)
    assert client("SET", "k", "v") == "OK"
    confirmed = client("WAITSTANDBY", 15000)
    trouble = [line.strip() for line in kit.tool("status", west)[1].splitlines() if "WRONGPASS" in line]
kit.end(
    confirmed == 1,
    f"WAITSTANDBY 15000 gave {confirmed}; the command had said {said.splitlines()[:1]}; status: {trouble[:1]}",
)
