"""A release shrinks to 12 nodes as the manual says, and later grows to 21. Then an upgrade sets shards=3 alone, with no drain and no shrinkTo.

In the control the release never shrank before. Right: that upgrade is refused, and no pod is removed.
"""

from kit import CONTROL, end
from outside_kit import Kubernetes

with Kubernetes() as k:
    k.upgrade(15, "shards=4")
    if not CONTROL:
        k.upgrade(12, "shards=3,shrinkTo=12")
    if k.try_upgrade("shards=6")[0] != 0:
        k.try_upgrade("shards=6,shrinkTo=0")
    assert k.until(lambda: len(k.running()) == 21, 60)
    code, text = k.try_upgrade("shards=3")
    k.until(lambda: len(k.running()) == 12, 5)
    removed = 21 - len(k.running())
print(text)
end(removed == 0, f"helm exited with {code}, and {removed} of 21 undrained pods were removed")
