"""An operator enlarges every claim to 16Gi, as the manual says, and then raises nodes.memory from 2Gi to 4Gi, with and without nodes.disk=16Gi.

In the control the release had 16Gi from the start. Right: one of the two upgrades goes through.
"""

from kit import CONTROL, end
from outside_kit import HERE, Kubernetes

with Kubernetes() as k:
    k.upgrade(3, "shards=1,spares=0" + (",nodes.disk=16Gi" if CONTROL else ""))
    for name in k.pods():
        k.call(
            "PATCH",
            f"{HERE}/persistentvolumeclaims/data-{name}",
            {"spec": {"resources": {"requests": {"storage": "16Gi"}}}},
        )
    for values in "nodes.memory=4Gi", "nodes.memory=4Gi,nodes.disk=16Gi":
        code, text = k.try_upgrade(values)
        print(values, code, text[-330:])
        if code == 0:
            break
    limit = k.wanted()["template"]["spec"]["containers"][0]["resources"]["limits"]["memory"]
end(limit == "4Gi", f"the nodes' memory is {limit}")
