"""The chart has its default values. Kubernetes gains one machine in a fourth zone, tainted for other work. Then all pods are replaced.

In the control that machine is in one of the three zones. Right: all twelve pods run again.
"""

import time

from kit import CONTROL, end
from outside_kit import Kubernetes

with Kubernetes() as k:
    k.upgrade(12)
    k.add_machine(
        "batch", "a" if CONTROL else "d", [{"key": "dedicated", "value": "batch", "effect": "NoSchedule"}]
    )
    time.sleep(2)
    first = k.replace(["quorate-node-11"], 20)
    stuck = first | k.replace([name for name in k.pods() if name not in first])
print(first)
end(
    not stuck,
    f"one replaced pod {'stayed Pending' if first else 'ran again'}; after all were replaced, {len(stuck)} of 12 are Pending",
)
