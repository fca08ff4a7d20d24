"""A gateway with 1,024 descriptors has 170 links for subscribers, and 150 subscribers of {a}news. Its path to the primary is blocked, and the operator
hands the shard over, as the manual advises. Each subscriber must then hear new messages, or be closed. --control has 80 subscribers."""

import contextlib
import resource
import subprocess
import time

from kit import CONTROL, QUORATE, C, ask, children, cluster, end, owner

GATEWAY = 78  # A group id, by which the firewall knows the gateway's connections.


def nft(text):
    return subprocess.run(["nft", text], check=True)


with cluster(shards=1) as (root, nodes), children() as spawn:
    nft(
        "add table inet t; add chain inet t o { type filter hook output priority 0; }; add chain inet t i { type filter hook input priority 0; };"
        f"add rule inet t o meta skgid {GATEWAY} tcp dport 9000-9099 ct mark set 1"
    )
    spawn(
        [QUORATE, "gateway", "--port", "8990", "--join", "127.0.0.1:9000"],
        group=GATEWAY,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
    )
    time.sleep(2)
    primary, replicas = owner(nodes, "{a}")
    subscribers, c, figures = [C(8990) for _ in range(80 if CONTROL else 150)], C(8990), []
    for s in subscribers:
        assert s("SUBSCRIBE", "{a}news")[0] == "subscribe"
    nft(
        f"add rule inet t i ct mark 1 tcp sport {primary['port']} drop; add rule inet t i ct mark 1 tcp dport {primary['port']} drop"
    )
    assert ask(replicas[0]["port"], "CLUSTER", "FAILOVER") == "OK"
    began = time.time()
    for at in 3, 8, 15, 25, 40:
        time.sleep(began + at - time.time())
        assert isinstance(c("PUBLISH", "{a}news", at), int)
        time.sleep(0.5)
        deaf = 0
        for s in subscribers:  # The end of a connection makes it ready too.
            if not s.ready(0):
                deaf += 1
            else:
                with contextlib.suppress(ConnectionError):
                    s.read()
        figures.append((at, deaf))
end(
    not any(deaf for _, deaf in figures),
    f"(seconds after the hand-over, subscribers that are open and miss a message): {figures}",
)
