"""A release grows from 12 nodes to 21, and `helm rollback` then goes back one revision, with no drain and no shrinkTo.

The control goes back with `helm upgrade`. Right: no undrained pod is removed.
"""

from kit import CONTROL, end
from outside_kit import Kubernetes

with Kubernetes() as k:
    k.upgrade(12)
    k.upgrade(21, "shards=6")
    code, text = k.try_upgrade("shards=3") if CONTROL else k.helm("rollback", "quorate", "--timeout", "20s")
    k.until(lambda: len(k.running()) == 12, 5)
    removed = 21 - len(k.running())
print(text)
end(removed == 0, f"helm exited with {code}, and {removed} of 21 undrained pods were removed")
