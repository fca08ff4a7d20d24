"""One of three shards is down. A client of a healthy node publishes to 24 channels.
Right: every PUBLISH succeeds, since none needs that shard's data. In the control no shard is down."""

from concurrent.futures import ThreadPoolExecutor

import kit

with kit.Fleet() as fleet, ThreadPoolExecutor(24) as pool:
    fleet.create([9000, 9001, 9002], "--replicas", 0)
    if not kit.CONTROL:
        fleet.kill([9002])
    replies = list(pool.map(lambda n: kit.C(9000, 60)("PUBLISH", f"city:{n}", "up"), range(24)))
failed = [reply for reply in replies if isinstance(reply, kit.Error)]
kit.end(not failed, f"{len(failed)} of 24 channels failed: {set(failed)}")
