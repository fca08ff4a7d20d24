"""A gateway gets SIGTERM, as when its pod is replaced, while a client sends one write after another.
Right: each write that the client has sent gets a reply. In the control a new gateway takes its clients over."""

import kit

with kit.cluster(shards=1, replicas=0) as (_, nodes), kit.gw(nodes) as gateway, kit.children() as spawn:
    c = kit.C(gateway.port, 60)
    assert c("INCR", "fares") == 1
    if kit.CONTROL:
        spawn(["quorate", "gateway", f"--port={gateway.port}", "--join=127.0.0.1:9000", "--take-over"])
    else:
        gateway.terminate()
    try:
        while gateway.poll() is None:
            c("INCR", "fares")
        c("INCR", "fares")
    except ConnectionError as error:
        kit.end(False, f"a write got no reply: {error}")
kit.end(True, "every write got a reply")
