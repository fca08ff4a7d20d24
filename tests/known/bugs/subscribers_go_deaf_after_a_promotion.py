"""Clients subscribe at a source, and the roles are swapped by plan. Messages and a write then go to the new source.
Each subscriber must get its message or some sign of the change (an error, an unsubscription or a closed connection). The control swaps nothing."""

import time

import kit
from field_kit import pair

with pair() as (root, source, standby), kit.gw(source) as gateway:
    for side in (9000, 9100):
        assert kit.tool("set", f"127.0.0.1:{side}", "notify-keyspace-events", "KA")[0] == 0
    subscribers = {}
    for where, port in (("node", kit.owner(source, "news")[0]["port"]), ("gateway", gateway.port)):
        for words in (
            ["SUBSCRIBE", "news"],
            ["PSUBSCRIBE", "new*"],
            ["SSUBSCRIBE", "news"],
            ["SUBSCRIBE", "__keyspace@0__:price"],
        ):
            c = subscribers[f"{' '.join(words)} at a {where}"] = kit.C(port)
            assert c(*words)[2] == 1
    time.sleep(1)
    if not kit.CONTROL:
        code, text = kit.tool("promote", "127.0.0.1:9100")
        assert code == 0, text
    for words in (["PUBLISH", "news", "m"], ["SPUBLISH", "news", "m"], ["SET", "price", 1]):
        reply = kit.ask(9000 if kit.CONTROL else 9100, *words)
        assert not isinstance(reply, kit.Error), reply
    kit.until(lambda: all(c.ready(0) for c in subscribers.values()), 20)
    deaf = [name for name, c in subscribers.items() if not c.ready(0)]
kit.end(not deaf, f"{len(deaf)} of {len(subscribers)} subscribers stayed open and heard nothing for 20 s")
