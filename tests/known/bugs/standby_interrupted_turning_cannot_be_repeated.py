"""`quorate standby OLD --of NEW --set-aside FOLDER` is interrupted with SIGINT while it saves its backup, and is run again unchanged.
The second run must turn the old source round. The control does not run the first."""

import signal
import subprocess

import kit
from regions_kit import cut, heal, pair, primary, tell
from standby_kit import must

with pair() as (east, west):
    c = primary(east, "k")
    for batch in range(40):
        c.pipeline([("SET", f"k{batch}-{i}", "x" * 500) for i in range(5000)])
    assert kit.until(lambda: c("WAITSTANDBY", 5000) == 1, 60)
    cut()
    must("promote", west.at, "--source-gone", "--yes")
    heal()
    aside = east.root / "aside"
    command = ["standby", east.at, "--of", west.at, "--set-aside", aside]
    if not kit.CONTROL:
        first = subprocess.Popen([kit.QUORATE, *command])
        assert kit.until(lambda: any(aside.iterdir()), 30)
        first.send_signal(signal.SIGINT)
        assert first.wait() != 0
        print("left in the folder:", [p.name for p in aside.iterdir()])
    code, text = tell(*command)
kit.end(code == 0, f"the command exited with {code}: {text.splitlines()[-1].replace(str(east.root), '')}")
