"""The chart grows from three nodes to four, and its guard stops a rollback, which would remove a node that has not been drained.
Right: a later `helm upgrade` works. The control tries no rollback."""

import contextlib
import sys
import tempfile
from pathlib import Path

from kit import CONTROL, end

sys.path += [str(Path(__file__).parents[3] / folder) for folder in ("bench", "tests/kubernetes")]

from control_plane import ControlPlane  # noqa: E402
from kubelet import Kubelet  # noqa: E402
from release import Release  # noqa: E402

with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
    api = cleanup.enter_context(contextlib.closing(ControlPlane(Path(folder))))
    api.start()
    kubelet = cleanup.enter_context(contextlib.closing(Kubelet(api)))
    kubelet.start()
    release = Release(api, kubelet, cleanup)
    release.install()
    release.apply(spares=1)
    release.wait_settled()
    if not CONTROL:
        rollback = release.helm("rollback", "quorate", "1")
        assert rollback.returncode != 0 and "quorate-guard" in rollback.stderr, rollback
    upgrade = release.try_apply(spares=1)
    assert upgrade.returncode == 0 or "another operation" in upgrade.stderr, upgrade
end(upgrade.returncode == 0, f"helm upgrade exited with {upgrade.returncode}: {upgrade.stderr.strip()}")
