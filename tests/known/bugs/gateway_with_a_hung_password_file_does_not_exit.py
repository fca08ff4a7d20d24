"""A gateway's password file begins to hang when it is read. A named pipe stands for the hung mount.
Right: the gateway still exits on SIGTERM. In the control the file stays readable."""

import os
import time

import kit
from field_kit import user

with kit.cluster(shards=1, replicas=0) as (root, nodes):
    user(root, "mapper", "on")
    with kit.gw(nodes, 8990, "--user", "mapper", "--password-file", root / "pw") as gateway:
        assert kit.until(lambda: kit.ask(8990, "SET", "fare", 1) == "OK", 20)
        if not kit.CONTROL:
            os.mkfifo(root / "hung")
            os.rename(root / "hung", root / "pw")
            # This opens only once the gateway is reading, and it is never written to.
            assert kit.until(lambda: os.open(root / "pw", os.O_WRONLY | os.O_NONBLOCK), 20)
        began = time.time()
        gateway.terminate()
        exited = kit.until(lambda: gateway.poll() is not None, 15)
        kit.end(exited, f"{time.time() - began:.0f} s after SIGTERM, its exit status is {gateway.poll()}")
