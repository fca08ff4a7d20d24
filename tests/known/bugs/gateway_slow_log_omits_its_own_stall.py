"""A gateway is paused for 2 s while a request waits for a paused node.
Right: its slow log has that request, with about that time. In the control only the node is paused."""

import http.client
import signal
import time

import kit

with kit.cluster(shards=1, replicas=0) as (_, nodes), kit.gw(nodes) as gateway:
    c = kit.C(gateway.port)
    assert c("SET", "fare", 1) == "OK"
    kit.signal_all(nodes, signal.SIGSTOP)
    time.sleep(0.3)
    c.send(("GET", "fare"))
    time.sleep(0.3)
    stalled = [] if kit.CONTROL else [{"pid": gateway.pid}]
    kit.signal_all(stalled, signal.SIGSTOP)
    time.sleep(2)
    kit.signal_all(nodes + stalled, signal.SIGCONT)
    assert c.read() == "1"
    web = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=10)
    web.request("GET", "/slow")
    lines = [line for line in web.getresponse().read().decode().splitlines() if "command=get " in line]
entries = [dict(field.split("=") for field in line.split()) for line in lines]
logged = sum(float(entry["node-ms"]) + float(entry["waiting-ms"]) for entry in entries)
kit.end(logged > 2000, f"a GET took 2.3 s, of which the slow log has {logged:.0f} ms")
