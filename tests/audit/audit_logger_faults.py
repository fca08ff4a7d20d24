"""A shard loses two copies and writes through a logger. Then comes each third failure of docs/durability.md."""

import contextlib
import signal
import time

from audit_nodes import say, wait_for
from audit_rounds import Cost
from audit_seal_faults import SealFaults
from audit_wire import Client, admin


class LoggerFaults(SealFaults):
    @contextlib.contextmanager
    def _logging(self):
        """Gives the last full copy, the copy that died second, and the logger."""
        tag, (first, second, last) = self._tested_copies()
        # With a folder of this name in its way, a node cannot save a full copy, and so it stays a logger.
        obstacles = [self.nodes.home(node) / "snapshot.new" for node in self._others([first, second, last])]

        def logger():
            self.status = admin(last, "STATUS")
            return self._shard_of(tag)["logger"]

        # After so long a stream, a spare needs a full copy.
        with contextlib.closing(Client(self.nodes.addresses, 30)) as client:
            client.insist([("SET", f"{{{tag}}}padding", "x" * 100_000)] * 100)
        for obstacle in obstacles:
            wait_for(lambda path=obstacle: path.mkdir() or True, "end of a spare's snapshot", 10)
        try:
            self.nodes.stop(signal.SIGKILL, first)
            self._expect_writes()
            self.nodes.stop(signal.SIGKILL, second)
            wait_for(logger, "logger", 10)
            since = time.monotonic()
            self._expect_writes()
            time.sleep(0.5)
            named = self._address_of(wait_for(logger, "logger", 10))
            writes = [op for op in list(self.load.ops) if op.start > since and op.tag == tag and op.token]
            self.load.tally["logged writes"] += sum(op.outcome == "ok" for op in writes)
            say(f"  {last} is alone after {second}, and {named} logs")
            yield last, second, named
        finally:
            for obstacle in obstacles:
                with contextlib.suppress(OSError):
                    obstacle.rmdir()
        self.nodes.revive()

    def logger_dies(self):
        with self._logging() as (_, _, logger):
            self._crash(logger)

    def logged_primary_restarts(self):
        with self._logging() as (primary, _, _):
            self.nodes.stop(signal.SIGKILL, primary)
            self.nodes.start(primary)
            self._expect_writes()

    def logged_primary_loses_power(self):
        with self._logging() as (primary, _, _):
            self._reboot([primary])
            self._expect_writes_after_the_wait()

    def logged_primary_is_lost(self):
        with self._logging() as (primary, second, _):
            self.nodes.stop(signal.SIGKILL, primary)
            self.nodes.spoil(primary, "empty", self.rng)
            self.nodes.start(second)
            self._expect_writes()

    def logged_primary_is_cut_off(self):
        """Clients still reach it, while the older copy takes over with the logger's log."""
        with self._logging() as (primary, second, _):
            self._separate([primary], self._others([primary]))
            self.nodes.start(second)
            self._ride_out()

    def blackout_while_logging(self):
        with self._logging():
            self._reboot([node for node in self.nodes.addresses if node in self.nodes.processes])
            self._expect_writes_after_the_wait()

    def logged_primary_is_lost_and_logger_reboots(self):
        with self._logging() as (primary, _, logger):
            self.nodes.cut_power([primary, logger], keep_rings=False)
            self.nodes.spoil(primary, "empty", self.rng)
        return Cost.NOTHING
