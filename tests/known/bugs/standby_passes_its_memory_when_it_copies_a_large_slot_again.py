"""A former source is turned round while one slot holds much of its data, all within `maxmemory auto`.

The node stages the new copy beside the old state, outside its budget, and passes its container's limit.
The control spreads the same data over all slots. MB and LIMIT (MiB) give other sizes. Nothing enforces the limit.
"""

import os
import re
import subprocess
from pathlib import Path

import kit

MB, LIMIT = int(os.environ.get("MB", 200)), int(os.environ.get("LIMIT", 512))
EAST, WEST = "127.0.0.1:9000", "127.0.0.1:9100"


def must(*args):
    code, text = kit.tool(*args, timeout=100)
    assert code == 0, text


with kit.Fleet() as fleet:
    (groups := fleet.root / "groups" / "memory").mkdir(parents=True)
    for file in groups.parent / "memory.max", groups / "memory.limit_in_bytes":
        file.write_text(str(LIMIT << 20))

    def start(port):
        (rings := fleet.rings / str(port)).mkdir(exist_ok=True)
        wrapper = [
            "unshare",
            "-rm",
            "sh",
            "-c",
            f'mount --bind {groups.parent} /sys/fs/cgroup && exec "$@"',
            "sh",
        ]
        node = [kit.QUORATE, "node", f"--port={port}", f"--dir={fleet.root}/{port}", f"--ring-folder={rings}"]
        fleet.procs[port] = subprocess.Popen(
            [*wrapper, *node], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def peak(port):
        text = Path(f"/proc/{fleet.procs[port].pid}/status").read_text()
        most, files = (int(re.search(rf"{name}:\s*(\d+)", text)[1]) >> 10 for name in ("VmHWM", "RssFile"))
        return most - files

    for port in 9000, 9100:
        start(port)
        must("create", "--replicas", 0, f"127.0.0.1:{port}")
    must("standby", WEST, "--of", EAST)
    client = kit.C(9000, 60)
    tag = "" if kit.CONTROL else "{one}"
    for i in range(MB):
        assert set(client.pipeline([("SET", f"{tag}{i}:{j}", "v" * 10000) for j in range(100)])) == {"OK"}
    assert client("WAITSTANDBY", 30000) == 1
    serving = peak(9000)
    fleet.kill([9000])
    must("promote", WEST, "--source-gone", "--yes")
    start(9000)
    assert kit.until(lambda: str(kit.reply(9000, "GET", "x")).startswith("STANDBY"), 40)
    code, text = kit.tool(
        "standby", EAST, "--of", WEST, "--set-aside", fleet.root / "aside", "--yes", timeout=150
    )
    print(text.splitlines()[-1])
    kit.end(
        code == 0 and peak(9000) < LIMIT,
        f"limit {LIMIT} MiB, peak while serving {serving} MiB, while turning round {peak(9000)} MiB; exit {code}",
    )
