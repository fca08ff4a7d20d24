"""Fifty clients read one field of a hash at a standby while its 500,000 fields expire. WAITSTANDBY must confirm a later write within 20 s.
With WAY=multi (the default) the HGET is in a transaction. With WAY=all it is plain, and the hash has no lasting field. WAY=random uses HRANDFIELD.
The control has a plain HGET and a lasting field."""

import os
import threading
import time

import kit
from field_kit import pair

WAY = "" if kit.CONTROL else os.environ.get("WAY", "multi")
with pair() as (root, source, standby):
    writer = kit.C(kit.owner(source, "seen")[0]["port"], 60)
    port = kit.owner(standby, "seen")[0]["port"]
    if WAY != "all":
        writer("HSET", "seen", "lasting", 1)
    batches = [[f"visitor-{i}-{j}" for j in range(10000)] for i in range(50)]
    for fields in batches:
        writer("HSET", "seen", *[w for f in fields for w in (f, 1)])
    due = time.time() + 5
    for fields in batches:
        writer("HPEXPIREAT", "seen", int(due * 1000), "FIELDS", len(fields), *fields)
    assert writer("WAITSTANDBY", 5000) == 1 and time.time() < due
    end, get = due + 25, ("HGET", "seen", "lasting")

    def read():
        try:
            c = kit.C(port, 60)
            c("STALEREADS")
            while time.time() < end:
                c.pipeline(
                    {"multi": [("MULTI",), get, ("EXEC",)], "random": [("HRANDFIELD", "seen")]}.get(
                        WAY, [get]
                    )
                )
                time.sleep(0.1)
        except OSError:
            pass

    for _ in range(50):
        threading.Thread(target=read, daemon=True).start()
    time.sleep(due + 3 - time.time())
    began = time.time()
    written, confirmed = writer.pipeline([["SET", "order", 1], ["WAITSTANDBY", 20000]])
    took, end = time.time() - began, 0
    assert written == "OK"
kit.end(confirmed == 1, f"WAITSTANDBY gave {confirmed} after {took:.1f} s")
