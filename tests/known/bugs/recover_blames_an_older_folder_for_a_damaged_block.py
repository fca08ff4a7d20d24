"""A shard's only copy loses power, and its disk damages the block with the last write. No folder is put back.
Right: `recover` does not say that the shard came back from older folders. The control has no damage."""

import time

import kit

with kit.Fleet(flags=["--restart-wait", "1s"]) as fleet:
    fleet.create([9000], "--replicas", 0)
    assert kit.until(lambda: kit.reply(9000, "SET", "hold", "acknowledged") == "OK", 20)
    time.sleep(4)
    fleet.kill([9000], power=True)
    (log,) = (path for path in (fleet.root / "9000").rglob("log*") if b"acknowledged" in path.read_bytes())
    if not kit.CONTROL:
        with open(log, "r+b") as file:
            file.seek(log.read_bytes().index(b"acknowledged"))
            file.write(b"?")
    fleet.start([9000])
    assert kit.until(
        lambda: "acknowledged" in str(kit.reply(9000, "GET", "hold")), 30
    )  # Or an error about it.
    time.sleep(3)
    code, text = kit.tool("recover", "127.0.0.1:9000", "--yes")
    assert code == 0, text
kit.end("from older folders" not in text, " ".join(text.splitlines()[:2]))
