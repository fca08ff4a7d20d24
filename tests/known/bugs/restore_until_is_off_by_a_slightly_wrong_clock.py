"""A primary's clock is 9 ms ahead of the other hosts'. Right: `restore --until` has each write that was acknowledged before that time.
With --control all clocks are right."""

import time

from kit import CONTROL, C, Fleet, children, end, reply, tool, until

AT = "127.0.0.1:9000"
with Fleet(ahead=lambda p: 0.009 * (p == 9001 and not CONTROL)) as f, children() as spawn:
    f.create([9000, 9001, 9002])
    C(9001)("CLUSTER", "FAILOVER")
    backup = spawn(["quorate", "backup", AT, f.root / "live", "--follow"])
    time.sleep(4)
    c, writes = C(9001), []
    assert until(lambda: c("LLEN", "k") == 0, 20)
    for count in range(1, 51):
        sent = time.time()
        assert c("RPUSH", "k", 1) == count
        writes.append((time.time() - sent, time.time(), count))
        time.sleep(0.03)
    _, acknowledged, count = min(writes[10:30])
    backup.terminate()
    assert backup.wait(20) == 0
    moment = f"{acknowledged + 0.002:.3f}"
    code, text = tool("restore", AT, f.root / "live", "--until", moment, "--replace", "--yes")
    assert code == 0, text
    have = reply(9000, "LLEN", "k")
end(have >= count, f"{count} writes were acknowledged before the time, and the restore has {have}")
