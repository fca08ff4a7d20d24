"""A direct client gets a stopping primary's redirect, is silent for 4 s, and then sends that node another write.
Right: the write gets a reply. In the control the client sends it at once."""

import signal
import time

import kit
from tools_kit import must

with kit.Fleet() as fleet:
    fleet.create([9000, 9001, 9002])
    must("wait", "127.0.0.1:9000")
    ((primary, *_),) = kit.shards().values()
    c = kit.C(primary)
    assert c("INCR", "fares") == 1
    fleet.signal([primary], signal.SIGTERM)
    assert kit.until(lambda: str(c("INCR", "fares")).startswith("MOVED"), 20)
    time.sleep(0 if kit.CONTROL else 4)
    try:
        kit.end(True, f"the write got {c('INCR', 'fares')}")
    except ConnectionError as error:
        kit.end(False, f"the write got no reply: {error}")
