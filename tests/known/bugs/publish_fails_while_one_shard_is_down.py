"""The hub's shard, one of three, is down. A client of a healthy node publishes to 24 channels.
Right: every PUBLISH succeeds, since none needs that shard's data. In the control no shard is down."""

from concurrent.futures import ThreadPoolExecutor

import kit

with kit.Fleet() as fleet, ThreadPoolExecutor(24) as pool:
    fleet.create([9000, 9001, 9002], "--replicas", 0)
    hub, healthy, _ = (ports[0] for _, ports in sorted(kit.shards().items()))
    if not kit.CONTROL:
        fleet.kill([hub])
    replies = list(pool.map(lambda n: kit.C(healthy, 60)("PUBLISH", f"city:{n}", "up"), range(24)))
failed = [reply for reply in replies if isinstance(reply, kit.Error)]
kit.end(not failed, f"{len(failed)} of 24 channels failed: {set(failed)}")
