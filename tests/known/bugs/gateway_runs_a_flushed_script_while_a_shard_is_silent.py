"""A script runs at one shard, and is flushed through another gateway. That shard is then frozen.
Right: EVALSHA at the other shard gets NOSCRIPT. In the control no shard is frozen."""

import hashlib
import signal

from kit import CONTROL, C, cluster, end, gw, owner, signal_all

with cluster(shards=3, replicas=0) as (_, nodes), gw(nodes) as gateway, gw(nodes, 8991) as operator:
    client, first = C(gateway.port, 30), owner(nodes, "a")[0]
    elsewhere = next(key for key in "bcdefg" if owner(nodes, key)[0] != first)
    assert client("EVAL", "return 7", 1, "a") == 7 and C(operator.port)("SCRIPT", "FLUSH") == "OK"
    signal_all([] if CONTROL else [first], signal.SIGSTOP)
    got = client("EVALSHA", hashlib.sha1(b"return 7").hexdigest(), 1, elsewhere)
    signal_all([first], signal.SIGCONT)
end(got != 7, f"EVALSHA of the flushed script got {got}")
