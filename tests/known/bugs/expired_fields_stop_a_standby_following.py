"""Fifty clients read one lasting field of a hash at a standby, ten times a second at most. The hash's 500,000 other fields expire. Nothing fails.
The standby must go on following, so WAITSTANDBY must confirm a later write within 45 s. In the control the clients read another key."""

import os
import threading
import time

import kit
from field_kit import pair

FIELDS, READERS = int(os.environ.get("FIELDS", 500000)), int(os.environ.get("READERS", 50))
with pair() as (root, source, standby):
    writer = kit.C(kit.owner(source, "seen")[0]["port"], 60)
    port = kit.owner(standby, "seen")[0]["port"]
    writer.pipeline([["HSET", "seen", "lasting", 1], ["HSET", "other", "lasting", 1]])
    batches = [[f"visitor-{i}-{j}" for j in range(10000)] for i in range(FIELDS // 10000)]
    for fields in batches:
        writer("HSET", "seen", *[w for f in fields for w in (f, 1)])
    due = time.time() + 8
    for fields in batches:
        writer("HPEXPIREAT", "seen", int(due * 1000), "FIELDS", len(fields), *fields)
    assert writer("WAITSTANDBY", 5000) == 1 and time.time() < due
    end = due + 50

    def read():
        try:
            c = kit.C(port, 60)
            c("STALEREADS")
            while time.time() < end:
                c("HGET", "other" if kit.CONTROL else "seen", "lasting")
                time.sleep(0.1)
        except OSError:
            pass

    for _ in range(READERS):
        threading.Thread(target=read, daemon=True).start()
    time.sleep(due + 3 - time.time())
    began = time.time()
    written, confirmed = writer.pipeline([["SET", "order", 1], ["WAITSTANDBY", 45000]])
    took, end = time.time() - began, 0
    assert written == "OK"
    lag = next(line for line in writer("INFO").split() if line.startswith("standby_lag_ms"))
    began = time.time()
    print(
        f"once the readers had stopped, WAITSTANDBY gave {writer.pipeline([['SET', 'order', 2], ['WAITSTANDBY', 30000]])[1]} after {time.time() - began:.1f} s"
    )
kit.end(confirmed == 1, f"WAITSTANDBY gave {confirmed} after {took:.1f} s, with {lag}")
