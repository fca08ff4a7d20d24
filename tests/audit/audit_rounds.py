"""A long check is a run of rounds. Each has fresh keys and is judged as it ends, so the record stays small."""

import contextlib
import enum
import math
import random
import shutil
import time
from collections import Counter, defaultdict

from audit_gateway_judge import check_gateway_errors
from audit_judge import check_scan, judge, last_sync
from audit_load import QUEUES
from audit_messages import check_messages
from audit_model import GROWING
from audit_nodes import Nodes, at_full_strength, await_equal_copies, say, tool, wait_for
from audit_queue import check_queue
from audit_sequence import reference
from audit_traffic import Traffic
from audit_wire import Client, admin, ask, serves

TOKEN_KINDS = (*GROWING, "mixed")


class Cost(enum.Enum):
    """What a fault may cost, if it leaves the cluster in need of `quorate recover`."""

    NOTHING = 1
    UNSYNCED_WRITES = 2


def wants_operator(addresses):
    """The status, if every node points to `quorate recover`. One that is merely cut off does so alone."""
    with contextlib.suppress(OSError):
        views = [admin(address, "STATUS") for address in addresses]
        if all(any("quorate recover" in problem["text"] for problem in view["problems"]) for view in views):
            return views[0]
    return None


def await_operator_or(condition, addresses, seconds):
    """Returns the status once the cluster has asked for an operator for 6 s, or None once the condition holds."""
    since = time.monotonic()

    def outcome():
        nonlocal since
        if not (status := wants_operator(addresses)):
            since = time.monotonic()
            return condition() and [None]
        return time.monotonic() > since + 6 and [status]

    return wait_for(outcome, "full strength, nor a call for an operator,", seconds, pause=0.3)[0]


def check_refusals(status, tags):
    """A shard that is down refuses its slots at each of its nodes."""
    for shard in (shard for shard in status["shards"] if shard["state"] == "down"):
        tag = next((tag for tag in tags if serves(shard["slots"], tag)), None)
        for node in status["nodes"]:
            if tag and node["id"] in shard["in_sync"]:
                reply = str(ask(node["address"], "GET", f"{{{tag}}}begun"))
                if not reply.startswith(("TRYAGAIN", "MOVED", "CLUSTERDOWN")):
                    yield f"served: {node['address']} answered {reply} for a shard that is down"


def recover(addresses):
    """Runs `quorate recover` until every slot is served. Returns the ranges of slots that it revived."""
    revived = []

    def done():
        report = admin(addresses[0], "RECOVER")
        if report["roll_lost"] or report["shards"]:
            say(f"  recover: {report['roll']}; shards {[shard['shard'] for shard in report['shards']]}")
            revived.extend(slots for shard in report["shards"] for slots in shard["slots"])
            with contextlib.suppress(AssertionError):  # It refuses if the picture has just changed.
                tool("recover", addresses[0], "--all", "--yes")
        return at_full_strength(addresses)

    wait_for(done, "recovery", 60, pause=1)
    return revived


class Rounds:
    """Uses four local ports from `port` on, for a Redis server and a cluster that takes backups."""

    def __init__(self, addresses, folder, port, clock_error=0.05, replay=True, **load_options):
        self.replay, self.stuck = replay, False
        self.addresses, self.folder, self.port, self.clock_error = addresses, folder, port, clock_error
        self.load_options, self.load, self.backup_start = load_options, None, None
        self.findings, self.totals, self.kept, self.deleted, self.decisions = [], Counter(), [], [], set()

    def begin(self):
        self.load, self.backup_start = Traffic(self.addresses, **self.load_options), None
        self.load.start(load_scripts=not self.kept)
        return self.load

    def take_backup(self, address):
        self.backup_start = time.monotonic()
        tool("backup", address, self.folder / f"backup-{self.totals['rounds']}")

    def count_votes(self):
        """Each decision that a node logs lists a majority of the seats."""
        for address in self.addresses:
            for event in admin(address, "EVENTS"):
                if event.get("seats") and (address, event["time_us"]) not in self.decisions:
                    self.decisions.add((address, event["time_us"]))
                    self.totals[f"{event['kind']} votes"] += 1
                    if 2 * len(set(event["voters"])) <= event["seats"]:
                        self.findings.append(f"majority: {address} logged {event}")

    def end(self, cost=None):
        """Waits for the cluster to mend, with `quorate recover` if it asks for that, and judges the round."""
        load, found, revived = self.load, [], []
        try:
            status = await_operator_or(lambda: at_full_strength(self.addresses), self.addresses, 60)
            if not status:
                found += load.check_subscribers()
            else:
                say(f"  {status['problems'][0]['text']}")
            load.stop()
            load.listeners.stop()
            if status:
                found += check_refusals(status, load.tags)
                found += [] if cost else ["operator: the cluster did not come back by itself"]
                revived = recover(self.addresses)
                self.totals["recoveries"] += 1
                found += self._check_gateways_follow()
            final = load.read_back()
            lossy = [tag for tag in load.tags if cost == Cost.UNSYNCED_WRITES and serves(revived, tag)]
            found += self.judge(final, {tag: last_sync(load.ops, tag) for tag in lossy}, synced=True)
            found += self.judge_traffic(final, lossy)
            found += load.check_onces(final)
            self._count(final)
            found += self._check_backup(final) + self._check_earlier_rounds(final)
            await_equal_copies(self.addresses)
            self.count_votes()
        except AssertionError as error:
            load.stop()
            found.append(f"stuck: {error}")
            self.stuck = True
        found += load.complaints
        self.findings += found
        for kind in {finding.split(":")[0] for finding in found}:
            print(*[finding[:900] for finding in found if finding.startswith(kind)][:6], sep="\n")
        if found or any(finding.startswith("stuck") for finding in self.findings):
            load.save(self.folder / f"history-{self.totals['rounds']}.txt")
            (self.folder / f"heard-{self.totals['rounds']}.txt").write_text(
                "".join(f"{m}\n" for m in load.listeners.heard)
            )
        self.totals["rounds"] += 1
        load.complaints.clear()
        say(f"round {self.totals['rounds']}: {'FAILED' if found else 'held'}, {len(load.ops)} requests")

    def _check_gateways_follow(self):
        """A recovery, even of the roll, calls for no restart of the gateways."""
        for gateway in self.load.gateways:
            with contextlib.closing(self.load.through(gateway)) as client:
                try:
                    client.insist([("SET", f"{{{tag}}}begun", 1) for tag in self.load.tags], patience=15)
                except AssertionError as error:
                    yield f"gateway: {gateway} is of no use after the recovery: {error}"

    def judge(self, final, cuts, synced=False):
        """For a tag in `cuts`, the contents may be a prefix, with all that was acknowledged by the time given.

        With `synced`, they also hold each write that had a WAITAOF in its pipeline.
        """
        found = []
        with reference(self.folder, self.port) if self.replay else contextlib.nullcontext() as redis:
            for tag in self.load.tags:
                until = cuts.get(tag, math.inf)
                cut = (
                    (lambda op, until=until: op.end < until or (synced and op.synced))
                    if tag in cuts
                    else None
                )
                found += judge([op for op in self.load.ops if op.tag == tag], final, cut, self.clock_error)
                found += self.load.sequences[tag].check(redis, final[tag, "sequence"], until)
        return found

    def judge_traffic(self, final, lossy=()):
        """Gateways' errors, queues, messages and scans. Tags in `lossy` may have lost writes."""
        load, objects = self.load, defaultdict(list)
        found = list(check_gateway_errors(load.ops, load.hard_times, load.stops))
        for op in load.ops:
            objects[op.tag, op.kind].append(op)
        for tag in (tag for tag in load.tags if tag not in lossy):
            for kind in QUEUES:
                found += check_queue(objects[tag, kind], final[tag, kind])
            found += check_messages(load.listeners.heard, objects[tag, "list"], final[tag, "list"])
            for scan in (scan for scan in load.scans if scan.tag == tag):
                found += check_scan(scan, objects[tag, scan.kind], final[tag, scan.kind])
        return found

    def restore_one_shard(self, backup, saved, final):
        """That shard's slots become as they were `saved`, and no other changes. `final` is brought up to date."""
        shard = random.choice([s for s in admin(self.addresses[0], "STATUS")["shards"] if s["slot_count"]])
        tool("restore", self.addresses[0], backup, "--shard", shard["shard"], "--replace", "--yes")
        final.update({name: value for name, value in saved.items() if serves(shard["slots"], name[0])})
        self.totals["restores"] += 1
        wrong = [name for name, now in self.load.read_back().items() if now != final[name]]
        return [f"restore: {name} is wrong after shard {shard['shard']} was restored" for name in wrong]

    def _check_backup(self, present):
        """Restored into a cluster of another size, a backup is a prefix that reaches its start."""
        if not self.backup_start:
            return []
        backup = self.folder / f"backup-{self.totals['rounds']}"
        with Nodes(backup / "restored", self.port + 1, 1, 0) as other:
            tool("restore", other.addresses[0], backup)
            final = self.load.read_back(other.addresses)
            found = list(self.load.check_onces(final, other.addresses))
        self.totals["backups"] += 1
        found += self.judge(final, dict.fromkeys(self.load.tags, self.backup_start))
        found += self.restore_one_shard(backup, final, present)
        if not found:
            shutil.rmtree(backup)
        return [f"backup {finding}" for finding in found]

    def _check_earlier_rounds(self, final):
        """The last two rounds' keys stay as they were. Older ones are deleted, now and then by FLUSHALL, and stay so."""
        found = []
        for load, contents in self.kept:
            changed = [name for name, now in load.read_back().items() if now != contents[name]]
            found += load.complaints + [f"lost: {name} of an earlier round has changed" for name in changed]
        self.kept.append((self.load, final))
        found += [
            f"revived: deleted keys are back: {keys[0]}"
            for keys in self.deleted
            if self._send(("EXISTS", *keys))
        ]
        if self.totals["rounds"] % 5 == 4:
            self.deleted, self.kept = [load.keys(tag) for load, _ in self.kept for tag in load.tags], []
            for keys in self.deleted:
                self._send(("EXISTS", keys[0]), ("FLUSHALL",))
        elif len(self.kept) > 2:
            load, _ = self.kept.pop(0)
            self.deleted = [load.keys(tag) for tag in load.tags]
            for keys in self.deleted:
                self._send(("UNLINK", *keys))
        return found

    def _send(self, *commands):
        with contextlib.closing(Client(self.addresses, 30)) as client:
            return client.insist([*commands, ("WAITAOF", 1, 0, 0)])[0]

    def _count(self, final):
        kept = {token for (_, kind), tokens in final.items() if kind in TOKEN_KINDS for token in tokens}
        writes = [op for op in self.load.ops if op.token and op.outcome == "ok" and op.kind in TOKEN_KINDS]
        if gone := [op.end for op in writes if op.token not in kept]:
            say(f"  {len(gone)} acknowledged writes are gone, from a span of {max(gone) - min(gone):.2f} s")
        self.totals.update(op.outcome for op in self.load.ops)
        self.totals.update(writes=len(writes), synced=sum(op.synced for op in writes), gone=len(gone))
        self.totals.update(f"{op.node.split()[0]} ok" for op in self.load.ops if op.outcome == "ok")
        self.totals.update(
            f"gateway {str(op.reply).split()[0] if op.reply else 'unanswered'}"
            for op in self.load.ops
            if op.node.startswith("gateway") and op.outcome != "ok" and (op.reply or op.outcome == "unknown")
        )
        self.totals.update(f"heard {message.what}" for message in self.load.listeners.heard)
        self.totals.update(scans=len(self.load.scans) + self.load.key_scans)
        self.totals.update(stopped=sum(op.kind == "list" and op.steps == ["stopped"] for op in self.load.ops))
        self.totals.update(
            jobs=sum(
                op.kind in QUEUES and not op.token and op.outcome == "ok" and bool(op.reply)
                for op in self.load.ops
            )
        )
        self.totals.update(onces=len(self.load.onces))
        self.totals.update(replayed=sum(len(sequence.replies) for sequence in self.load.sequences.values()))
