"""A connection pipelines SET and PUBLISH, and the SET fails. The message must not announce a write that is not there.

At a node the SET is redirected, after a planned hand-over. Through a gateway it gets INDOUBT, since its shard hangs for longer than --doubt-time."""

import signal
import time

from kit import CONTROL, C, ask, cluster, end, gw, owner, signal_all, start_again, until

CHANNELS = [f"news{i}" for i in range(8)]  # Some have a hub outside the shard that hangs.


def announce(port, listen_at, key, before=lambda: None):
    sub, c = C(listen_at), C(port, 40)
    sub.send(["SUBSCRIBE", *CHANNELS])
    [sub.read() for _ in CHANNELS]
    c("GET", key)
    time.sleep(1.5)
    before()
    replies = c.pipeline([["SET", key, "charged"], *(["PUBLISH", x, "charged"] for x in CHANNELS)])
    return replies, sub.ready(3)


with cluster() as (root, nodes), gw(nodes, 8990, "--doubt-time", "5") as g:
    old, (heir, _) = owner(nodes, "trip")

    def hand_over():
        if not CONTROL:
            C(heir["port"])("CLUSTER", "FAILOVER")
            until(lambda: owner(nodes, "trip")[0] is heir, 5)
            time.sleep(0.3)

    replies, heard = announce(old["port"], heir["port"], "trip", hand_over)
    wrong = [heard and replies[0] != "OK"]
    print(
        f"at a node: SET gave {replies[0][:30]!r}, PUBLISH {replies[1]!r}; heard: {heard}; the key holds {ask(heir['port'], 'GET', 'trip')!r}"
    )

    home = C(g.port)("INFO", "server")  # The shard that carries the gateway's PUBLISH stays healthy.
    key = next(
        k
        for k in "abc"
        if f"process_id:{owner(nodes, k)[0]['pid']}\r" not in home
        and all(f"tcp_port:{n['port']}\r" not in home for n in owner(nodes, k)[1])
    )
    primary, replicas = owner(nodes, key)
    shard = [] if CONTROL else [primary, *replicas]
    try:
        replies, heard = announce(g.port, g.port, key, lambda: signal_all(shard, signal.SIGSTOP))
    finally:
        signal_all(shard, signal.SIGKILL)
    start_again(root)
    wrong.append(heard and replies[0] != "OK")
    print(
        f"at a gateway: SET gave {replies[0][:30]!r}, PUBLISH {replies[1:]!r}; heard: {heard}; the key holds {C(g.port)('GET', key)!r}"
    )
    end(
        not any(wrong),
        f"a message announced a failed write at a node: {wrong[0]}; through a gateway: {wrong[1]}",
    )
