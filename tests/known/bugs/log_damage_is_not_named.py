"""A lone copy takes 1,000 writes and a WAITAOF, and stops cleanly. One bit of the 101st write is flipped in its log."""

import glob
import json
import tempfile
import time

from kit import C, end, tool

with tempfile.TemporaryDirectory() as d:
    try:
        tool("up", "--shards", 1, "--replicas", 0, "--port", 9000, "--dir", d + "/c", "--detach")
        c = C(9000)
        for i in range(1000):
            c("SET", f"k{i}", "v" * 100)
        print("WAITAOF:", c("WAITAOF", 1, 0, 0))
        tool("down", "--dir", d + "/c")
        log = sorted(glob.glob(json.load(open(d + "/c/nodes.json"))[0]["dir"] + "/log-*"))[-1]
        data = bytearray(open(log, "rb").read())
        data[data.find(b"k100") + 10] ^= 1
        open(log, "r+b").write(data)
        tool("up", "--dir", d + "/c", "--detach", "--timeout", 3)
        said = (
            "".join(open(f).read() for f in glob.glob(d + "/c/**/*.log", recursive=True))
            + tool("status", "127.0.0.1:9000")[1]
            + tool("events", "127.0.0.1:9000")[1]
        )
        recovery = tool("recover", "127.0.0.1:9000", "--yes")[1]
        print(recovery)
        time.sleep(1)
        told = any(w in (said + recovery).lower() for w in ("damage", "gap", "checksum", "corrupt", "log-0"))
        end(
            told,
            f"{C(9000)('DBSIZE')} of 1000 keys are left. The log, status, events or recover mention the damage: {told}",
        )
    finally:
        tool("down", "--dir", d + "/c")
