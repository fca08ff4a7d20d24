"""A long check is a run of rounds. Each has fresh keys and is judged as it ends, so the record stays small."""

import contextlib
import enum
import gzip
import math
import pickle
import random
import shutil
import time
from collections import Counter, defaultdict

from audit_gateway_judge import check_gateway_errors
from audit_judge import check_scan, judge, last_sync
from audit_load import QUEUES
from audit_messages import check_messages
from audit_model import GROWING
from audit_nodes import Nodes, at_full_strength, await_equal_copies, say, succeeds, tool, wait_for
from audit_queue import check_queue
from audit_sequence import reference
from audit_traffic import Traffic
from audit_wire import Client, admin, admin_each, ask, serves

TOKEN_KINDS = (*GROWING, "mixed")


class Cost(enum.Enum):
    """What a fault may cost, if it leaves the cluster in need of `quorate recover`."""

    NOTHING = 1
    UNSYNCED_WRITES = 2


def wants_operator(addresses):
    """The status, if every node points to `quorate recover`. One that is merely cut off does so alone."""
    with contextlib.suppress(OSError):
        for address in addresses:
            view = admin(address, "STATUS")
            if not any("quorate recover" in problem["text"] for problem in view["problems"]):
                return None
        return view
    return None


def weaknesses(addresses):
    texts = set()
    for address in addresses:
        try:
            texts.update(problem["text"] for problem in admin(address, "STATUS", timeout=1)["problems"])
        except OSError:
            texts.add(f"{address} does not answer")
    return sorted(texts)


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
            running = {admin(address, "NODE")["id"] for address in addresses}
            ended = {node["id"] for node in admin(addresses[0], "STATUS")["nodes"]} - running
            gone = ["--gone", ",".join(ended)] if ended else []
            # It refuses if the picture has just changed.
            succeeds("recover", addresses[0], "--all", "--yes", *gone)
        return at_full_strength(addresses)

    wait_for(done, "recovery", 60, pause=1)
    return revived


class Rounds:
    """Uses four local ports from `port` on, for a Redis server and a cluster that takes backups."""

    kind_of_load = Traffic

    def __init__(self, addresses, folder, port, clock_error=0.05, replay=True, **load_options):
        self.replay, self.stuck, self.keep_records = replay, False, False
        self.addresses, self.folder, self.port, self.clock_error = addresses, folder, port, clock_error
        self.load_options, self.load, self.backup_start = load_options, None, None
        self.findings, self.totals, self.kept, self.deleted, self.decisions = [], Counter(), [], [], set()

    def begin(self):
        self.load, self.backup_start = self.kind_of_load(self.addresses, **self.load_options), None
        self.load.start(load_scripts=not self.kept)
        return self.load

    def take_backup(self, address):
        self.backup_start = time.monotonic()
        tool("backup", address, self.folder / f"backup-{self.totals['rounds']}")

    def count_votes(self):
        """Each decision that a node logs lists a majority of the seats."""
        for address, events in zip(self.addresses, admin_each(self.addresses, "EVENTS")):
            for event in events:
                if event.get("seats") and (address, event["time_us"]) not in self.decisions:
                    self.decisions.add((address, event["time_us"]))
                    self.totals[f"{event['kind']} votes"] += 1
                    if 2 * len(set(event["voters"])) <= event["seats"]:
                        self.findings.append(f"majority: {address} logged {event}")

    def end(self, cost=None):
        """Waits for the cluster to mend, with `quorate recover` if it asks for that, and judges the round."""
        load, found, revived = self.load, [], []
        try:
            status = self._await_mending(found)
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
            found += load.check_onces(final)
            if self.keep_records:
                self.save_record(final, lossy, found)
            found += self.judge_record(final, lossy)
            found += self._check_backup(final) + self._check_earlier_rounds(final)
            if not self.stuck:
                await_equal_copies(self.addresses)
                self.count_votes()
        except (AssertionError, OSError) as error:
            load.stop()
            found.append(f"stuck: {error}")
            self.stuck = True
        self.report(found)

    def save_record(self, final, lossy, found):
        """All that `judge_saved` needs, so that the cluster may go before the verdict comes."""
        path = self.folder / f"record-{self.totals['rounds']}.pickle.gz"
        with gzip.open(path, "wb", compresslevel=3) as file:
            pickle.dump((self.load, final, lossy, found), file)
        say(f"saved {path}")

    def judge_saved(self, path):
        with gzip.open(path) as file:
            self.load, final, lossy, found = pickle.load(file)
        self.report(found + self.judge_record(final, lossy))

    def judge_record(self, final, lossy):
        """The checks that need no cluster."""
        self._count(final)
        cuts = {tag: last_sync(self.load.ops, tag) for tag in lossy}
        return self.judge(final, cuts, synced=True) + self.judge_traffic(final, lossy)

    def report(self, found):
        load = self.load
        found += load.complaints
        self.findings += found
        for kind in {finding.split(":")[0] for finding in found}:
            print(*[finding[:900] for finding in found if finding.startswith(kind)][:6], sep="\n", flush=True)
        if found or any(finding.startswith("stuck") for finding in self.findings):
            for name, lines in {"history": load.ops, "heard": load.listeners.heard}.items():
                with gzip.open(self.folder / f"{name}-{self.totals['rounds']}.txt.gz", "wt", 3) as file:
                    file.writelines(f"{line}\n" for line in lines)
        self.totals["rounds"] += 1
        load.complaints.clear()
        say(f"round {self.totals['rounds']}: {'FAILED' if found else 'held'}, {len(load.ops)} requests")

    def _await_mending(self, found):
        """The status, if it calls for an operator. A cluster that stays weak has failed, but its data is still judged."""
        try:
            return await_operator_or(lambda: at_full_strength(self.addresses), self.addresses, 60)
        except AssertionError as error:
            found.append(f"stuck: {error}: {weaknesses(self.addresses)}")
            say(found[-1][:900])
            self.stuck = True
            return None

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
                ops = [op for op in self.load.ops if op.tag == tag]
                found += judge(ops, final, cut, self.clock_error, self.load.eras)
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
        command = ("restore", self.addresses[0], backup, "--shard", shard["shard"], "--replace", "--yes")
        try:
            tool(*command)
        except AssertionError as error:
            # That is a finding, since no node has failed. A second try lets the later rounds be judged.
            self.load.complaints.append(f"restore: {error}")
            tool(*command)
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
