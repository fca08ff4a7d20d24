"""A cluster with no spare restarts, and one of its three hosts does not return.
Right: once the shard serves, some node is /ready. In the control all hosts return."""

import http.client

import kit

NODES = [9000, 9001, 9002]


def ready(port):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    connection.request("GET", "/ready")
    answer = connection.getresponse()
    said[port] = answer.read().decode().strip()
    return answer.status == 200


said = {}
with kit.Fleet(flags=["--restart-without-silent", "yes", "--restart-wait", "1s"]) as fleet:
    fleet.create(NODES)
    assert kit.tool("wait", "127.0.0.1:9000")[0] == 0
    copies = next(iter(kit.shards().values()))
    fleet.kill(NODES)
    fleet.start(back := NODES if kit.CONTROL else copies[:2])
    assert kit.until(lambda: kit.reply(back[0], "SET", "fare", 1) == "OK", 60)
    kit.end(kit.until(lambda: any(map(ready, back)), 8), f"the shard takes writes, and /ready says {said}")
