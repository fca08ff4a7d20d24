"""A survivor misses the new id. It boots with the empty replacements, whose seed it is, 3 s before the other survivors.
The replacements must end up in the recovered cluster. In the control they start last."""

import json
import shutil
import time

from kit import CONTROL, C, Fleet, ask, end, reply, until

PORTS = list(range(9000, 9009))
with Fleet() as fleet:
    fleet.create(PORTS)
    assert ask(9000, "SET", "a", "0") == "OK"
    time.sleep(1)
    lost = [port for port in PORTS if port % 3]
    fleet.kill(lost, power=True)
    time.sleep(2)
    asked = C(9003, 10)
    token = json.loads(asked("QUORATE", "RECOVER"))["token"]
    asked.send(
        ["QUORATE", "RECOVER", json.dumps({"confirm": token, "gone": [f"127.0.0.1:{port}" for port in lost]})]
    )
    time.sleep(0.25)
    fleet.kill([9000])
    assert json.loads(asked.read())["started"]
    time.sleep(2)
    fleet.kill([9003, 9006])
    for port in lost:
        shutil.rmtree(fleet.root / str(port))
    fleet.start([9000] + ([] if CONTROL else lost))
    time.sleep(3)
    fleet.start([9003, 9006])
    if CONTROL:
        time.sleep(2)
        fleet.start(lost)
    writes = until(lambda: reply(9003, "SET", "a", "1") == "OK", 15)
    barred = [port for port in lost if "new cluster" in str(reply(port, "GET", "a"))]
    end(writes and not barred, f"barred: {barred}; a write: {reply(9003, 'SET', 'a', '2')}")
