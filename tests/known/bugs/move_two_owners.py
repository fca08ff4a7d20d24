"""A slot move must never leave its source serving slots that the target has taken over.

Three shards shrink to two. While the first range is copied, a replica of the source is drained, so the source's record gets
a new epoch just after the copy has ended. Some bus datagrams to the source's primary are then lost: it does not hear that its
drop was accepted, nor that a renewal of the roll settled it, but it does hear the target's new record. It then takes writes for
the range again, and they are lost. No node fails. The control drains no replica. It needs nft.
"""

import json
import subprocess
import time

from kit import CONTROL, C, ask, cluster, end, status, until

NEWS, PULL, PROMISE, ACCEPTED, REJECT = 3, 4, 14, 16, 17


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def lose(*rules):
    """Replaces what is lost. Each rule is a match, and the kind of bus message if only one is meant."""
    lines = ["flush chain inet f in"]
    for match, kind in rules:
        # A datagram's kind follows its header, whose length is its 34th byte.
        kinds = (
            [f"@th,{41 * 8},8 {n} @th,{(42 + n) * 8},8 {kind}" for n in range(36, 56)]
            if kind is not None
            else [""]
        )
        lines += [f"add rule inet f in {match} {k} drop" for k in kinds]
    nft("\n".join(lines) + "\n")


def shard(port, number):
    return next(s for s in status(port)["shards"] if s["shard"] == number)


def admin(port, verb, **request):
    return C(port)("QUORATE", verb, json.dumps(request))


def run(root, nodes):
    by = {n["id"]: n for n in nodes}
    first = nodes[0]["port"]
    target, other, source = ([by[i] for i in shard(first, n)["in_sync"]] for n in range(3))
    heir = min(other[1:], key=lambda n: n["id"])
    if heir["id"] > min(source[0]["id"], target[0]["id"]):
        return None  # The voter with the lowest id settles records in doubt. It should be neither party to the move.
    S, T = source[0]["port"], target[0]["port"]
    c = C(S)
    begin = shard(S, 2)["slots"][0][0]
    key = next(k for i in range(9999) if begin <= c("CLUSTER", "KEYSLOT", k := f"hold:{i}") < begin + 500)
    assert c("SET", key, "old") == "OK"
    to_s = f"udp dport {S + 10000}"

    def log():
        return (root / "cluster" / f"node-{S}.log").read_text()

    slow_link = (f"tcp dport {T + 10000} tcp flags syn", None)
    lose(slow_link)
    admin(first, "RESHARD", shards=2, confirm=True)
    assert until(lambda: shard(S, 2)["move"], 5)
    time.sleep(0.1)
    lose(slow_link, (to_s, ACCEPTED))
    epoch = shard(S, 2)["epoch"]
    if not CONTROL:
        admin(S, "DRAIN", node=source[2]["id"])
    time.sleep(0.3)
    lose((to_s, ACCEPTED), (to_s, PROMISE))
    assert until(lambda: "the target has them all" in log(), 3)
    lose((to_s, PROMISE))
    assert CONTROL or until(lambda: shard(S, 2)["epoch"] > epoch, 3)
    lose((to_s, ACCEPTED))
    time.sleep(0.5)  # The voters accept the drop.
    deaf = [(to_s, ACCEPTED), (to_s, PROMISE), (to_s, REJECT), (f"udp sport {S + 10000}", PULL)]
    lose(*deaf, (f"{to_s} udp sport != {T + 10000}", NEWS))
    C(heir["port"])("CLUSTER", "FAILOVER")  # Any new primary brings a renewal.
    assert until(lambda: shard(T, 0)["slot_count"] > 5500, 10)
    time.sleep(0.05)
    lose(*deaf, (to_s, NEWS))

    at_source, fence = c("SET", key, "new"), c("FENCE", key)
    at_target = C(T)("GET", key)
    print(
        f"source: SET {at_source!r}, FENCE {fence!r}; target: GET {at_target!r}, FENCE {C(T)('FENCE', key)!r}"
    )
    move = shard(S, 2)["move"]
    heard = not move or move["dropped"]  # The target may have passed on the source's own record too.
    lose()
    assert until(lambda: status(first)["reshard"] is None, 60)
    return at_source, ask(T, "GET", key), heard


nft("add table inet f\nadd chain inet f in { type filter hook input priority 0; }\n")
for _ in range(20):
    with cluster() as (root, nodes):
        if outcome := run(root, nodes):
            reply, value, heard = outcome
            if not heard:
                break
end(
    reply != "OK" or value == "new",
    f"SET new got {reply!r}, and after the resharding the key holds {value!r}",
)
