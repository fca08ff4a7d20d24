"""The chart has its default values, and one machine of six dies. Then one pod is replaced in each of the other two zones.

In the control no machine dies. Right: both pods run again, since their volumes and machines are sound.
"""

from kit import CONTROL, end
from outside_kit import Kubernetes

with Kubernetes() as k:
    k.upgrade(12)
    if not CONTROL:
        machines = [k.pods()[name]["spec"]["nodeName"] for name in k.in_zone("a")]
        machine = max(machines, key=machines.count)
        k.kill_machine(machine)
        assert k.until(lambda: len(k.running()) == 12 - machines.count(machine), 30)
        print(f"{machine} died with {machines.count(machine)} pods")
    stuck = k.replace([k.in_zone("b")[0], k.in_zone("c")[0]])
print(*stuck.items(), sep="\n")
end(not stuck, f"{len(stuck)} of 2 pods of sound zones are Pending after 30 s")
