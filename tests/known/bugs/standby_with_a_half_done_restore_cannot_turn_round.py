"""A source dies during a restore. Its standby is promoted with --source-gone, and the restore is finished there. The old source returns.
`quorate standby OLD --of NEW` must turn it round. In the control the first restore ends before the source dies."""

import subprocess
import time

import kit
from regions_kit import pair, primary, served, tell
from standby_kit import kill, must, start_again

with pair() as (east, west):
    c = primary(east, "k")
    for batch in range(40):
        c.pipeline([("SET", f"k{batch}-{i}", "x" * 200) for i in range(5000)])
    backup = east.root / "backup"
    must("backup", east.at, backup)
    restore = subprocess.Popen(
        [kit.QUORATE, "restore", east.at, backup, "--replace", "--yes"], stdout=subprocess.DEVNULL
    )
    if kit.CONTROL:
        assert restore.wait() == 0
    else:
        limit = time.time() + 20
        while served(c("GET", "k0-0")):
            assert time.time() < limit
        restore.kill()
    time.sleep(2)
    kill(east.nodes)
    must("promote", west.at, "--source-gone", "--yes")
    must("restore", west.at, backup, "--replace", "--yes")
    start_again(east.root)
    time.sleep(3)
    code, text = tell("standby", east.at, "--of", west.at, "--set-aside", east.root / "aside", "--yes")
    if code != 0:
        tell("restore", east.at, backup, "--replace", "--yes")
        print("FLUSHALL:", primary(east, "k")("FLUSHALL"))
kit.end(code == 0, f"turning round exited with {code}: {text.splitlines()[-1]}")
