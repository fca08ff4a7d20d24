"""Each of 24 channels has a subscriber at both primaries. Gateways' clients publish while the path to one primary stalls for 8 s.
Right: each PUBLISH that succeeds gives 2. The control has no stall."""

import contextlib
import subprocess
import time

import kit

CHANNELS = [f"city:{n}" for n in range(24)]
with kit.cluster(shards=2, replicas=0) as (_, nodes), contextlib.ExitStack() as stack:
    # Each gateway picks one primary to publish through, and the stall must be at the other.
    gateways = [stack.enter_context(kit.gw(nodes, port)) for port in range(8990, 8994)]
    subscribers = [kit.C(node["port"]) for node in nodes]
    publishers = {kit.C(gateway.port, 60): channel for gateway in gateways for channel in CHANNELS}
    for subscriber in subscribers:
        subscriber.pipeline([("SUBSCRIBE", channel) for channel in CHANNELS])
    for publisher, channel in publishers.items():
        assert kit.until(lambda: publisher("PUBLISH", channel, "trial") == 2, 20)
    if not kit.CONTROL:
        rule = "type filter hook input priority 0; tcp dport 9001 drop"
        subprocess.run(["nft", f"table ip cut {{ chain in {{ {rule}; }}; }}"], check=True)
    for publisher, channel in publishers.items():
        publisher.send(("PUBLISH", channel, "up"))
    time.sleep(8)
    kit.heal()
    counts = {reply for publisher in publishers if not isinstance(reply := publisher.read(), kit.Error)}
kit.end(counts <= {2}, f"each channel has two subscribers, and PUBLISH gave {sorted(counts)}")
