"""Power cuts after which machines stay dark, or return with older folders that their seals and beats must expose."""

import time

from audit_gray_faults import AllFaults
from audit_nodes import say
from audit_rounds import Cost

RESTART_WAIT = 4  # These episodes need `restart-wait` to be this many seconds.


class SealFaults(AllFaults):
    def _tested_copies(self):
        """A tag, and the nodes of its shard in a random order."""
        tag = self.rng.choice(self.load.tags)
        copies = [self._address_of(member) for member in self._shard_of(tag)["in_sync"]]
        say(f"  {tag} is on {copies}")
        return tag, self.rng.sample(copies, 3)

    def _reboot(self, nodes, dark=()):
        self.nodes.cut_power(nodes, keep_rings=False)
        self._after_blackout([node for node in nodes if node not in dark])

    def _expect_writes_after_the_wait(self):
        self._expect_writes(seconds=RESTART_WAIT + 10)

    def blackout_and_a_dark_rack(self):
        dark = self._rack() or [self._pick("primary")]
        self._reboot(self.nodes.addresses, dark)
        self._expect_writes_after_the_wait()
        self.load.tally["dark machines"] += len(dark)
        self.nodes.start(*dark)

    def _outwait_the_whole_copy(self, save, put_back):
        """Two copies return older, and agree. The third stays dark for longer than they wait for it."""
        _, (*older, whole) = self._tested_copies()
        for node in older:
            save(node)
        time.sleep(4)  # The promises exempt snapshots of the last few seconds.
        self._expect_writes()
        self.nodes.settle()
        self.nodes.cut_power(self.nodes.addresses, keep_rings=False)
        for node in older:
            put_back(node)
        self._after_blackout(self._others([whole]))
        time.sleep(RESTART_WAIT + 4)
        self.load.tally["older folders"] += len(older)
        self.nodes.start(whole)
        return Cost.NOTHING

    def copied_folders(self):
        return self._outwait_the_whole_copy(self.nodes.save, lambda n: self.nodes.spoil(n, "old", self.rng))

    def rolled_back_disks(self):
        return self._outwait_the_whole_copy(
            self.nodes.save_disk, lambda n: self.nodes.remount(n, roll_back=True)
        )
