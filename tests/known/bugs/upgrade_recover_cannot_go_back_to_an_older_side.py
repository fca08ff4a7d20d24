"""Amid an upgrade from 0.2.1, one host is recovered while the other two are only cut off. Those two stop when they hear of it.
The operator then goes back to them. Right: `recover` succeeds, or says to upgrade. In the control the upgrade has ended."""

import time

import kit

NODES = [9000, 9001, 9002]
with kit.Fleet() as fleet:
    fleet.binary = dict.fromkeys(NODES, kit.EARLIER)
    fleet.create(NODES)
    fleet.upgrade(NODES if kit.CONTROL else NODES[:2])
    time.sleep(3)
    kit.cut(NODES[:1], NODES[1:])
    recover = ("recover", "127.0.0.1:9000", "--yes", "--gone", "h9001,h9002")
    assert kit.until(lambda: "The roll is recovered" in kit.tool(*recover)[1], 25)
    assert kit.until(lambda: kit.reply(9001, "SET", "side", 2) == "OK", 30)
    kit.heal()
    assert kit.until(
        lambda: all("without this node" in str(kit.reply(port, "GET", "side")) for port in NODES[1:]), 30
    )
    time.sleep(2)
    fleet.kill(NODES[:1])
    time.sleep(2)
    assert all(kit.ask(port, "PING") for port in NODES[1:])
    code, text = kit.tool("recover", "127.0.0.1:9001", "--yes", "--gone", "h9000", "--timeout", 10)
kit.end(code == 0 or "upgrade" in text.lower(), f"recover exited with {code}: {text.splitlines()[-1]}")
