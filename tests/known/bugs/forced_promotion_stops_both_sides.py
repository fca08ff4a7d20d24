"""The regions lose each other, while the tool still reaches both. `promote --source-gone` follows at once.

The standby must then take writes. With --control the tool runs 2 s later. It needs nft.
"""

import subprocess
import time

from kit import CONTROL, ask, cluster, end, tool

with cluster(shards=1, replicas=0, group=9000), cluster(shards=1, replicas=0, port=9100, group=9000):
    assert tool("standby", "127.0.0.1:9100", "--of", "127.0.0.1:9000")[0] == 0
    rules = "meta skgid 0 ct mark set 1; ct mark != 1 meta l4proto tcp drop"
    text = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules}; }}\n}}"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    time.sleep(2 * CONTROL)
    statuses = [tool("promote", "127.0.0.1:9100", "--source-gone", "--yes")[0] for _ in range(2)]
    old, new = (ask(port, "SET", "key", 1) for port in (9000, 9100))
    end(new == "OK", f"two runs gave {statuses}. The source answers {old}, and the standby {new}")
