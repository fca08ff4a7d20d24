"""A backup follows the cluster through its faults, and moments of it are restored and held against the record."""

import contextlib
import datetime
import random
import re
import subprocess
import time

from audit_judge import outages
from audit_nodes import QUORATE, Nodes, tool, wait_for
from audit_rounds import TOKEN_KINDS
from audit_wide import WideRounds
from audit_wire import Client

MOMENTS = 6


def check_moment(ops, contents, moment, shortfall=0):
    """The contents have each write that was acknowledged before the moment's shortfall, and none that was sent later."""
    kept = {token for (_, kind), tokens in contents.items() if kind in TOKEN_KINDS for token in tokens}
    for op in ops:
        if op.token in kept and op.start > moment:
            yield f"moment: {moment} has the later {op}"
        if (
            op.token
            and op.kind in TOKEN_KINDS
            and op.outcome == "ok"
            and op.end < moment - shortfall
            and op.token not in kept
        ):
            yield f"moment: {moment} lacks {op}"


class FollowedRounds(WideRounds):
    def begin(self):
        load = super().begin()
        self.backup = self.folder / f"following-{self.totals['rounds']}"
        self._follow()
        self.began = time.monotonic()
        return load

    def _follow(self):
        log = self.backup.with_suffix(".log")
        with log.open("a") as file:
            command = [QUORATE, "backup", self.addresses[0], self.backup, "--follow", "--base-every", "15s"]
            seen, self.follower = file.tell(), subprocess.Popen(command, stdout=file, stderr=file)
        wait_for(lambda: "Saved through" in log.read_text()[seen:], "following backup", 30)

    @contextlib.contextmanager
    def without_follower(self):
        self.follower.kill()
        self.follower.wait()
        yield
        self._follow()

    def _moments(self):
        """Half of them are the instants at which a slot stopped or resumed."""
        edges = [
            start + part for start, length, _ in outages(self.load.ops, least=0.2) for part in (0, length)
        ]
        edges = [edge for edge in edges if edge > self.began]
        chosen = random.sample(edges, min(len(edges), MOMENTS // 2))
        return chosen + [random.uniform(self.began, self.load.ops[-1].start) for _ in range(MOMENTS // 2)]

    def _check_backup(self, present):
        self.follower.terminate()
        assert self.follower.wait(30) == 0, "the following backup failed"
        found, ahead = [], time.time() - time.monotonic()
        with Nodes(self.backup.with_suffix(".restored"), self.port + 1, 1, 0) as other:
            for moment in self._moments():
                wall = round(moment + ahead, 3)
                until, moment = datetime.datetime.fromtimestamp(wall, datetime.UTC), wall - ahead
                options = (
                    self.backup,
                    "--until",
                    until.isoformat(timespec="milliseconds"),
                    "--replace",
                    "--yes",
                )
                report = tool("restore", other.addresses[0], *options)
                shortfall = int(re.search(r"may lack those of the last (\d+) ms", report)[1]) / 1000
                contents = self.load.read_back(other.addresses)
                found += check_moment(self.load.ops, contents, moment, shortfall)
                torn = self.judge(contents, dict.fromkeys(self.load.tags, moment - shortfall))
                torn += self.load.check_onces(contents, other.addresses)
                found += [f"moment: at {moment}: {finding}" for finding in torn]
                self.totals["moments"] += 1
        for wrong in (self.load.ops[0].start, time.monotonic()):
            self.load.must_find("moment", check_moment(self.load.ops, contents, wrong))
        return found + self._restore_lists(options, contents, present)

    def _restore_lists(self, options, saved, present):
        """Only the keys that match go back, and a later one is deleted. `present` is brought up to date."""
        later = f"{{{self.load.tags[0]}}}later-list"
        with contextlib.closing(Client(self.addresses, 30)) as client:
            client.insist([("SET", later, 1)])
            tool("restore", self.addresses[0], *options, "--match", "*list")
            wrong = [later] * client.insist([("EXISTS", later)])[0]
        present.update({name: value for name, value in saved.items() if name[1] == "list"})
        wrong += [name for name, now in self.load.read_back().items() if now != present[name]]
        self.totals["matched keys"] += len(self.load.tags) + 1
        return [f"match: {name} is wrong after a restore of the lists" for name in wrong]
