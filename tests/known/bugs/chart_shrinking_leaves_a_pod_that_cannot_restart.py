"""A release of 30 nodes shrinks with shrinkTo, to the size at which the pods that are left differ most between zones. Then comes a rolling update.

The control installs 21 nodes and does not shrink. Right: the update replaces every pod.
"""

from kit import CONTROL, end
from outside_kit import Kubernetes

with Kubernetes() as k:
    count = 21 if CONTROL else 30
    k.upgrade(count, f"shards={count // 3 - 1}")
    zones = [
        k.zones[pod["spec"]["nodeName"]]
        for _, pod in sorted(k.pods().items(), key=lambda each: int(each[0].split("-")[-1]))
    ]

    def spread(nodes):
        return sorted(zones[:nodes].count(zone) for zone in "abc")

    if not CONTROL:
        print({nodes: spread(nodes) for nodes in range(6, 30, 3)})
        count = max(range(6, 30, 3), key=lambda nodes: spread(nodes)[2] - spread(nodes)[0])
        k.upgrade(count, f"shards={count // 3 - 1},shrinkTo={count}")
    done = k.try_upgrade("image.tag=next,shrinkTo=0")
    assert done[0] == 0, done

    def updated():
        return sum(pod["spec"]["containers"][0]["image"].endswith(":next") for pod in k.running().values())

    while (before := updated()) < count and k.until(lambda: updated() > before, 25):
        pass
    print(
        [
            (name, pod["status"]["conditions"][0].get("message", "")[:90])
            for name, pod in k.pods().items()
            if pod["status"]["phase"] == "Pending"
        ]
    )
end(before == count, f"with {spread(count)} pods in the zones, the update replaced {before} of {count}")
