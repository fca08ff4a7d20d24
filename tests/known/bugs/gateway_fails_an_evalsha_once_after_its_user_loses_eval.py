"""A user sends a script by EVAL through a gateway, every shard loads it, and the user then loses EVAL but keeps EVALSHA.
Right outcome: EVALSHA works at another shard, alone, and with no key in a transaction. In the control the user never sent EVAL."""

from detour_kit import Gateways
from kit import CONTROL, C, Fleet, end, tool

with Fleet() as fleet, Gateways(fleet.root) as gateways:
    fleet.create(range(9000, 9009))
    (fleet.root / "password").write_text("secret")

    def user(*words):
        return tool("user", "127.0.0.1:9000", "trips", *words)

    assert user("--add-password-file", fleet.root / "password", "--", "on", "~*", "+@all")[0] == 0
    gateways.start()
    c, hashes = C(8990), []
    assert c("AUTH", "trips", "secret") == "OK"
    for script in ("return 1 -- alone", "return 1 -- queued"):
        assert CONTROL or c("EVAL", script, 1, "a") == 1
        hashes.append(c("SCRIPT", "LOAD", script))
    assert user("--", "-eval")[0] == 0
    assert c("SCRIPT", "EXISTS", *hashes) == [1, 1]
    alone = [c("EVALSHA", hashes[0], 1, "b") for _ in range(2)]
    queued = [
        c.pipeline([("MULTI",), ("EXISTS", "b"), ("EVALSHA", hashes[1], 0), ("EXEC",)])[-1] for _ in range(2)
    ]
    end(alone == [1, 1] and queued == [[0, 1], [0, 1]], f"EVALSHA gave {alone}, and EXEC gave {queued}")
