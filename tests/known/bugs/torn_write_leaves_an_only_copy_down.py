"""The power fails while a shard's only copy writes a block of its log, so that garbage follows the synced blocks.
Right: the node serves what it had acknowledged. In the control no write is torn."""

import time

import kit

PAGE = 4096
with kit.Fleet(flags=["--restart-wait", "1s"]) as fleet:
    fleet.create([9000], "--replicas", 0)
    assert kit.until(lambda: kit.reply(9000, "SET", "hold", "acknowledged") == "OK", 20)
    time.sleep(3)
    fleet.kill([9000], power=True)
    files = (path for path in (fleet.root / "9000").rglob("*") if path.is_file())
    (log,) = (path for path in files if path.name.startswith("log") and b"acknowledged" in path.read_bytes())
    if not kit.CONTROL:
        pages = -(-len(log.read_bytes().rstrip(b"\0")) // PAGE)
        with open(log, "r+b") as file:
            file.seek(pages * PAGE)
            file.write(b"torn" * 128)
    fleet.start([9000])
    assert kit.until(lambda: kit.ask(9000, "PING"), 30)
    served = kit.until(lambda: kit.reply(9000, "GET", "hold") == "acknowledged", 12)
    kit.end(served, f"GET gives {kit.reply(9000, 'GET', 'hold')}")
