"""A node is killed under `ack-after memory`, and its folder is deleted. Another node then uses the same ring folder.
Right: nothing of the first node stays there. In the control the first node is stopped with SIGTERM."""

import shutil
import signal

import kit

with kit.Fleet(flags=["--ack-after", "memory"]) as fleet:
    fleet.create([9000, 9001, 9002])
    assert kit.until(lambda: kit.reply(9000, "SET", "hold", "12.50") == "OK", 20)
    files = [path for path in (fleet.rings / "9000").rglob("*") if path.is_file()]
    assert files
    fleet.kill([9000], signal.SIGTERM if kit.CONTROL else signal.SIGKILL)
    shutil.rmtree(fleet.root / "9000")
    (fleet.rings / "9003").symlink_to("9000")
    fleet.start([9003])
    assert kit.until(lambda: kit.ask(9003, "PING"), 30)
    gone = kit.until(lambda: not any(path.exists() for path in files), 8)
    kit.end(gone, f"of {len(files)} files, these stay: {[path.name for path in files if path.exists()]}")
