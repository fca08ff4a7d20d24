"""No fault. A gateway's subscriber hears `set` events while the cluster grows from 1 shard to 4. Each acknowledged SET should bring one."""

import contextlib
import json
import tempfile
import threading
import time

from kit import C, end, gw, tool

with tempfile.TemporaryDirectory() as d:
    try:
        tool(
            "up",
            "--shards",
            1,
            "--spares",
            9,
            "--port",
            9000,
            "--dir",
            f"{d}/c",
            "--detach",
            "--set",
            "notify-keyspace-events=E$",
        )
        nodes = json.load(open(f"{d}/c/nodes.json"))
        with gw(nodes) as g:
            sub = C(g.port)
            sub("SUBSCRIBE", "__keyevent@0__:set")
            time.sleep(1)
            acked, heard, stop = set(), [], False

            def write(n):
                c, i = C(g.port), 0
                while not stop:
                    keys = [f"k{n}-{(i := i + 1)}" for _ in range(10)]
                    acked.update(
                        k for k, r in zip(keys, c.pipeline([["SET", k, 1] for k in keys])) if r == "OK"
                    )
                    time.sleep(0.003)

            def listen():
                with contextlib.suppress(Exception):
                    while True:
                        heard.append(sub.read()[2])

            threading.Thread(target=listen, daemon=True).start()
            writers = [threading.Thread(target=write, args=(n,)) for n in range(8)]
            [t.start() for t in writers]
            time.sleep(1)
            print(tool("reshard", "127.0.0.1:9000", "--shards", 4, "--yes")[1].split("\n")[-1])
            time.sleep(1)
            stop = True
            [t.join() for t in writers]
            time.sleep(1.5)
            missed = acked - set(heard)
            end(not missed, f"{len(acked)} acknowledged, {len(missed)} events missed")
    finally:
        tool("down", "--dir", f"{d}/c")
