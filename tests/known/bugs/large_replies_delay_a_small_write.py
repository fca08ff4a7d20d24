"""Twenty clients of a gateway fetch ten values of 8 MB each. Right: another client's small writes wait about as long as at the node."""

import contextlib
import threading
import time

from kit import C, cluster, end, gw, owner


def worst_wait(port):
    def take(client):
        client.send(*[["GET", "{t}large"]] * 10)
        left, room = 10 * ((8 << 20) + 12), bytearray(1 << 20)
        with contextlib.suppress(OSError):
            while left > 0 and (n := client.s.recv_into(room)):
                left -= n
        whole.append(left <= 0)

    takers, small, worst = [C(port, 90) for _ in range(20)], C(port, 90), 0
    for client in takers:
        client.pipeline([["GET", "{t}none"]] * 60)
    threads = [threading.Thread(target=take, args=(client,)) for client in takers]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        began = time.time()
        small("INCR", "{t}n")
        worst = max(worst, time.time() - began)
        time.sleep(0.01)
    return worst


with cluster(shards=1) as (_, nodes), gw(nodes) as gateway:
    node, whole = owner(nodes, "{t}")[0]["port"], []
    C(node)("SET", "{t}large", b"x" * (8 << 20))
    direct, through = worst_wait(node), worst_wait(gateway.port)
end(
    all(whole) and through <= 2 * direct + 0.05,
    f"the worst wait was {through:.2f} s, and {direct:.2f} s directly",
)
