"""The path from a primary to a hub breaks just as the hub takes a script's message. That primary hands over after 16,500 hand-overs
at other shards, each followed by a message in that lane. Right outcome: the subscriber gets the message once, or is closed. The control has 1,000 hand-overs."""

import json
import multiprocessing
import os
import signal
import subprocess
import time

from kit import CONTROL, C, Error, ask, cluster, end, owner, start_again, until

GROUP = 54321  # Marks the packets of the publishing primary.
SHARDS, HAND_OVERS = 8, 1000 if CONTROL else 16500
SCRIPT = "redis.call('incr', KEYS[1]) return redis.call('publish', ARGV[1], ARGV[2])"


def drop(rule):
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip cut {{ chain out {{ type filter hook output priority 0; {rule} drop; }}; }}",
        text=True,
        check=True,
    )


def hand_over(key, ports, channel, count, limit):
    ends = [C(port) for port in ports]
    while count.value < HAND_OVERS and time.time() < limit:
        ends[1]("CLUSTER", "FAILOVER")
        if isinstance(ends[1]("EVAL", SCRIPT, 1, key, channel, "other"), Error):
            time.sleep(0.002)
            continue
        ends.reverse()
        with count.get_lock():
            count.value += 1


with cluster(shards=SHARDS, replicas=1, settings=["maxmemory=100mb"]) as (root, nodes):
    slots = {name: ask(9000, "CLUSTER", "KEYSLOT", name) for name in map(str, range(200))}
    keys = [next(name for name, slot in slots.items() if slot // 2048 == shard) for shard in range(SHARDS)]
    channel, unheard = [name for name, slot in slots.items() if slot % 8 == 0][
        :2
    ]  # Their hub is the first shard.
    hub, source = owner(nodes, keys[0])[0], owner(nodes, keys[1])[1][0]
    os.kill(source["pid"], signal.SIGKILL)
    time.sleep(0.5)
    assert start_again(root, group=GROUP)
    nodes = json.loads((root / "cluster" / "nodes.json").read_text())
    source = next(n for n in nodes if n["port"] == source["port"])
    assert until(
        lambda: ask(source["port"], "CLUSTER", "FAILOVER") and owner(nodes, keys[1])[0] == source, 30
    )
    subscriber = C(hub["port"])
    assert subscriber("SUBSCRIBE", channel)[0] == "subscribe"
    assert ask(source["port"], "PUBLISH", unheard, "opens the link") == 0
    bus = hub["port"] + 10000
    for line in subprocess.run(
        ["ss", "-Htnp", f"dport = :{bus}"], capture_output=True, text=True, check=True
    ).stdout.splitlines():
        if f"pid={source['pid']}," in line:
            drop(f"tcp sport {bus} tcp dport {line.split()[3].rsplit(':', 1)[1]}")
    assert (
        ask(source["port"], "EVAL", SCRIPT, 1, keys[1], channel, "once") == 0
        and subscriber.read()[2] == "once"
    )
    for node in hub, *owner(nodes, keys[0])[1]:
        drop(f"meta skgid {GROUP} tcp dport {node['port'] + 10000}")
    count, began = multiprocessing.Value("i", 0), time.time()
    workers = []
    for key in keys[2:]:
        primary, replicas = owner(nodes, key)
        workers.append(
            multiprocessing.Process(
                target=hand_over,
                args=(key, (primary["port"], replicas[0]["port"]), unheard, count, began + 145),
            )
        )
        workers[-1].start()
    for w in workers:
        w.join()
    took = time.time() - began
    assert count.value >= HAND_OVERS, f"only {count.value} hand-overs in {took:.0f} s"
    assert ask(owner(nodes, keys[1])[1][0]["port"], "CLUSTER", "FAILOVER") == "OK"
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    heard = ["once"]
    try:
        if subscriber.ready(8):
            heard.append(subscriber.read()[2])
    except ConnectionError:
        heard.append("closed")
    end(
        heard.count("once") == 1,
        f"after {count.value} hand-overs in {took:.0f} s, the subscriber has heard {heard}",
    )
