"""Each of 24 channels has one subscriber at a gateway. A primary freezes, is replaced, and wakes 4 s later. Right: no PUBLISH
counts 0 after it wakes. With --control it stays frozen."""

import contextlib
import time

from kit import CONTROL, C, Fleet, end, gw, shards

ports, channels = (
    list(range(9000, 9012)),
    [*(f"city:{n}" for n in range(12)), *(f"{{{n}}}" for n in range(12))],
)
with Fleet() as f, contextlib.ExitStack() as stack:
    f.create(ports, "--replicas", 2, "--shards", 4)
    gateways = [stack.enter_context(gw([{"port": p} for p in ports], port)) for port in range(8990, 8994)]
    subscribers, publishers = ([C(g.port, 30) for g in gateways] for _ in "sp")
    for i, channel in enumerate(channels):
        subscribers[i % 4]("SUBSCRIBE", channel)

    def watch(name, seconds):
        began, odd, n = time.time(), {}, 0
        while time.time() < began + seconds:
            for c in publishers:
                for count in c.pipeline([("PUBLISH", ch, "m") for ch in channels]):
                    n += 1
                    if count != 1:
                        odd.setdefault(count, []).append(round(time.time() - began, 2))
            time.sleep(0.005)
        print(name, n, {k: (len(v), v[0], v[-1]) for k, v in odd.items()}, flush=True)
        return len(odd.get(0, ()))

    low = 0
    watch("calm", 1)
    for _ in range(5):
        held = {ps[0]: sum(C(ps[0])("PUBSUB", "NUMSUB", *channels)[1::2]) for ps in shards().values()}
        victim = max(held, key=held.get)
        f.signal([victim], 19)
        watch("frozen", 3)
        watch("replaced", 1)
        if CONTROL:
            low += watch("still frozen", 5)
            break
        f.signal([victim], 18)
        low += watch("woken", 2)
        if low:
            break
        time.sleep(2)
    for s in subscribers:
        s.send(("PING",))
        while s.read()[0] != "pong":
            pass
end(not low, f"{low} PUBLISHes counted 0, and no subscriber was closed")
