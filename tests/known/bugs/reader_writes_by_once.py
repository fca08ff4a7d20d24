"""A user who was granted only reads and transactions creates keys of any name, size and life, with ONCE.

`+@read +@connection +@transaction ~*` is a usual read-only user: many clients wrap each pipeline in MULTI. In Valkey it can change nothing.
Here it takes the name of a fare hold, so that the application's `SET ... NX` fails, and then fills the shard. The control's user lacks `+@transaction`.
Right: the user changes no data.
"""

import tempfile
from pathlib import Path

from kit import CONTROL, C, cluster, end, owner

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "acl").write_text(
        f"user reports on >reports-password ~* +@read +@connection {'' if CONTROL else '+@transaction'}\n"
        "user default on nopass ~* &* +@all\n"
    )
    with cluster(shards=1, settings=[f"acl-file={folder}/acl", "maxmemory=64mb"]) as (root, nodes):
        port = owner(nodes, "k")[0]["port"]
        reader, app = C(port), C(port)
        assert reader("AUTH", "reports", "reports-password") == "OK"
        print("SET by the reader:", reader("SET", "hold:7", "x"))
        print("ONCE by the reader:", reader("ONCE", "hold:7", 10**12, "PING"))
        hold = app("SET", "hold:7", "250", "NX")
        print("the application's SET NX:", hold, "; GET:", repr(app("GET", "hold:7")))
        for n in range(80):
            reader("ONCE", f"filler:{n}", 10**12, "ECHO", "x" * (1 << 20))
        write = app("SET", "trip:1", "open")
        end(
            hold == "OK" and write == "OK",
            f"{app('DBSIZE')} keys; the application's SET NX got {hold}, and its next SET got {write}",
        )
