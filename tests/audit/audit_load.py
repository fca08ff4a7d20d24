"""Clients that record all they send and get back.

Every write carries a unique token and leaves it in its object. The final contents then say which writes
happened and in what order, so the judge needs no search.
"""

import hashlib
import itertools
import math
import random
import threading
import time
from dataclasses import dataclass, field

from audit_model import (
    FAR_FUTURE_MS,
    GROWING,
    LIBRARY,
    READ_ALL,
    SCRIPT,
    TOKEN_WIDTH,
    UNFORESEEABLE,
    as_script,
    blob_of,
    draw_change,
    draw_read,
    name_of_blob,
    tagged,
    tokens_in,
)
from audit_sequence import Sequence
from audit_wire import Client, Failure, slot_of

SHA = hashlib.sha1(SCRIPT.encode()).hexdigest()
ONCE_MS = 86_400_000  # longer than any step of a clock
MAY_BE_A_REPEAT = "INDOUBT It may have run before under ONCE. This attempt got: "
LEASE_MS = 400
QUEUES = ("queue", "gateway-queue")


@dataclass(slots=True)
class Op:
    tag: str
    kind: str  # a key of GROWING, one of QUEUES, "mixed", "lease" or "blob"
    token: str | None  # None for a read
    start: float
    end: float = 0
    outcome: str = "unknown"  # or "ok", "refused", "odd"
    node: str = ""
    reply: object = None
    size: int | None = None  # how many writes came before this one
    steps: list = field(default_factory=list)
    fence: list | None = None
    synced: bool = False  # WAITAOF covered it
    turn: tuple | None = None  # its pipeline's two marks, and its place there
    holds_up_others: bool = False  # a request for other shards is behind it in its pipeline
    era: int = 0  # of a lease
    first_once: bool = False  # it is one send under ONCE, with a token that is new


def outcome_of(reply):
    if not isinstance(reply, Failure):
        return "ok"
    return "refused" if reply.refused else "unknown" if reply.startswith("INDOUBT") else "odd"


def as_first_send(reply):
    """No server can tell a first ONCE from a repeat while its shard is away, but its client can.

    So the TRYAGAIN inside that INDOUBT is judged like any other: it may not come early, and nothing may have run.
    """
    if isinstance(reply, Failure) and reply.startswith(f"{MAY_BE_A_REPEAT}TRYAGAIN"):
        return Failure(reply.removeprefix(MAY_BE_A_REPEAT))
    return reply


def under_once(op, command):
    return ("ONCE", f"{{{op.tag}}}once{op.token}", ONCE_MS, *command)


def spread_tags(count):
    """Fresh hash tags, one in each of `count` equal ranges of slots."""
    tags = {}
    while len(tags) < count:
        tag = f"audit{random.getrandbits(32):x}"
        tags.setdefault(slot_of(tag) * count // 16384, tag)
    return [tags[i] for i in range(count)]


class Load:
    def __init__(self, addresses, tags=8, pause=0.01, ballast=2000):
        self.addresses, self.tags, self.pause, self.ballast = addresses, spread_tags(tags), pause, ballast
        self.ops, self.complaints, self.last_write = [], [], {}
        self.tokens, self.stopping, self.threads = itertools.count(), threading.Event(), []
        self.sequences = {tag: Sequence(tag, protocol=2 + i % 2) for i, tag in enumerate(self.tags)}
        # From when, and by how many seconds, clocks may move an expiry. Each era has a lease of its own.
        self.eras = [(-math.inf, 0)]
        self.onces = []  # (op, request, first reply or None)

    def start(self, load_scripts=True):
        for tag in self.tags:
            client = Client(self.addresses, 30)
            client.insist([("GET", tag)])
            if load_scripts:
                client.insist([("SCRIPT", "LOAD", SCRIPT), ("FUNCTION", "LOAD", "REPLACE", LIBRARY)])
            client.insist([("SET", *pair, "PXAT", FAR_FUTURE_MS) for pair in self._ballast(tag)])
            client.insist([("SET", f"{{{tag}}}begun", 1), ("WAITAOF", 1, 0, 0)])
            client.close()
        for tag in self.tags:
            # The patient client is still waiting at a paused primary when it wakes.
            for timeout in (0.3, 1, 25):
                self._spawn(self._repeat, Client(self.addresses, timeout), tag, self._act, self.pause)
            self._spawn(self._follow, tag)

    def _spawn(self, work, *arguments):
        self.threads.append(threading.Thread(target=work, args=arguments, daemon=True))
        self.threads[-1].start()

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def __getstate__(self):
        return vars(self) | dict.fromkeys(["tokens", "stopping", "threads"])

    def read_back(self, addresses=None):
        """The final contents: {(tag, kind): tokens, (tag, "state"): the replies to READ_ALL}."""
        final = {}
        for tag in self.tags:
            client = Client(addresses or self.addresses, 30)
            reads = [read(f"{{{tag}}}{kind}") for kind, (_, _, read) in GROWING.items()]
            reads += tagged(tag, [("LRANGE", "mixed", 0, -1), *READ_ALL])
            replies = client.insist([("MULTI",), *reads, ("EXEC",)])[-1]
            for kind, reply in zip([*GROWING, "mixed"], replies):
                final[tag, kind] = tokens_in(kind, reply)
            final[tag, "state"] = replies[-len(READ_ALL) :]
            for kind in QUEUES:
                final[tag, kind] = client.insist([("LRANGE", f"{{{tag}}}{kind}", 0, -1)])[0]
            final[tag, "blob"] = name_of_blob(client.insist([("GET", f"{{{tag}}}blob")])[0])
            final[tag, "sequence"] = self.sequences[tag].contents(
                lambda commands, c=client: c.insist(commands)
            )
            keys, values = zip(*self._ballast(tag))
            found, *times = client.insist([("MGET", *keys), *(("PEXPIRETIME", key) for key in keys)])
            if found != list(values) or set(times) != {FAR_FUTURE_MS}:
                self.complaints.append(f"lost: keys or expiry times written first are wrong in {tag}")
            if client.insist([("SCRIPT", "EXISTS", SHA)]) != [[1]]:
                self.complaints.append(f"lost: the script is missing at {client.address}")
            client.close()
        return final

    def check_onces(self, final, addresses=None):
        """A token and its command's effect are both there or both gone, and a late repeat gets the first reply."""
        for tag in self.tags:
            client = Client(addresses or self.addresses, 30)
            applied = {token for kind in (*GROWING, "mixed") for token in final[tag, kind]}
            onces = [once for once in self.onces if once[0].tag == tag]
            repeats = [(op, request, first) for op, request, first in onces if first and op.token in applied]
            commands = [("EXISTS", request[1]) for _, request, _ in onces] + [once[1] for once in repeats]
            replies = client.insist(commands) if commands else []
            for (op, _, _), stored in zip(onces, replies):
                if stored != (op.token in applied):
                    yield f"once: the token and the effect are parted: {op}"
            for (op, _, first), again in zip(repeats, replies[len(onces) :]):
                if again != first:
                    yield f"once: a late repeat got {again}, and the first {first}: {op}"
            client.close()

    def keys(self, tag):
        names = [*GROWING, "mixed", "blob", "begun", *(key for _, key, *_ in READ_ALL)]
        return (
            [f"{{{tag}}}{n}" for n in names]
            + [key for key, _ in self._ballast(tag)]
            + self.sequences[tag].keys()
        )

    def _ballast(self, tag):
        return [(f"{{{tag}}}ballast{i}", f"{i:0100}") for i in range(self.ballast)]

    def _follow(self, tag):
        client, rng = Client(self.addresses, 1), random.Random()
        client.protocol = self.sequences[tag].protocol
        while not self.stopping.wait(rng.uniform(0, 4 * self.pause)):
            self.sequences[tag].step(client, rng)
            words = {"key": f"{{{tag}}}chance", "n": rng.randrange(1, 60), "m": rng.randrange(1, 200)}
            client.send([command.format(**words).split() for command in rng.sample(UNFORESEEABLE, 3)])
        client.close()

    def _actions(self):
        """Each with its weight."""
        actions = [self._grow, self._measure, self._once, self._change, self._look, self._lease, self._blob]
        return dict(zip(actions, [4, 4, 1, 4, 3, 1, 2]))

    def _act(self, client, tag, rng):
        actions = self._actions()
        rng.choices(list(actions), actions.values())[0](client, tag, rng)

    def _repeat(self, client, tag, action, pause):
        rng = random.Random()
        client.protocol = rng.choice([2, 3])
        try:
            while not self.stopping.wait(rng.uniform(0, 2 * pause)):
                action(client, tag, rng)
        except Exception as error:
            self.complaints.append(f"odd: a client of {tag} stopped: {error!r}")
        client.close()

    def _begin(self, tag, kind, write):
        token = f"{next(self.tokens):0{TOKEN_WIDTH}}" if write else None
        return Op(tag, kind, token, time.monotonic())

    def _finish(self, op, node, replies, index=-1):
        op.end, op.node = time.monotonic(), node
        if replies:
            op.reply = as_first_send(replies[index]) if op.first_once else replies[index]
            op.outcome = outcome_of(op.reply)
        if op.outcome == "ok" and op.token:
            for key in (op.tag, (op.tag, node)):
                self.last_write[key] = max(op.start, self.last_write.get(key, 0))
        if op.outcome == "ok" and op.kind in GROWING and (not op.token or op.kind in ("string", "list")):
            op.size = op.reply // (TOKEN_WIDTH if op.kind == "string" else 1) - bool(op.token)
        self.ops.append(op)
        return op.outcome == "ok"

    def _grow(self, client, tag, rng):
        """A pipeline of bare writes, now and then followed by WAITAOF."""
        ops = [self._begin(tag, rng.choice(list(GROWING)), True) for _ in range(rng.choice([1, 1, 4]))]
        commands = [GROWING[op.kind][0](f"{{{tag}}}{op.kind}", op.token) for op in ops]
        sync = rng.random() < 0.05
        node, replies = client.label, client.send(commands + [("WAITAOF", 1, 2, 200)] * sync)
        for index, op in enumerate(ops):
            op.synced = self._finish(op, node, replies, index) and sync and replies[-1] == [1, 2]
        overtaken = any(a.outcome == "refused" and b.outcome == "ok" for a, b in itertools.pairwise(ops))
        if overtaken and client.way == "direct":
            self.complaints.append(f"order: {node} ran a write behind a refused one: {replies}")

    def _measure(self, client, tag, rng):
        op = self._begin(tag, rng.choice(list(GROWING)), False)
        self._finish(op, client.label, client.send([(GROWING[op.kind][1], f"{{{tag}}}{op.kind}")]))

    def _once(self, client, tag, rng):
        """Sends one write until it has been answered twice, perhaps by different primaries."""
        op = self._begin(tag, rng.choice(["string", "list", "stream"]), True)
        request = under_once(op, GROWING[op.kind][0](f"{{{tag}}}{op.kind}", op.token))
        answers = []
        while len(answers) < 2 and not self.stopping.is_set():
            node, replies = client.label, client.send([request])
            if replies and outcome_of(replies[0]) in ("ok", "odd"):
                answers += replies
                if len(answers) == 1:
                    self._finish(op, node, replies)
        if not answers:
            self._finish(op, client.address, None)
        self.onces.append((op, request, op.reply))
        if len(set(answers)) > 1:
            self.complaints.append(f"once: {op} was answered {answers}")

    def _change(self, client, tag, rng):
        """Changes several types in one step, by a transaction, a watched one or a script, perhaps under ONCE."""
        op, way = self._begin(tag, "mixed", True), rng.choice(["multi", "watch", "script", "once"])
        op.steps = [draw_change(rng, op.token) for _ in range(3)]
        steps = [("RPUSH", "mixed", op.token), *op.steps]
        if way == "watch":
            seen = client.send(tagged(tag, [("WATCH", "mixed"), ("LLEN", "mixed")]))
            if not seen or any(isinstance(reply, Failure) for reply in seen):
                return client.close()
        call = rng.choice([("EVALSHA", SHA), ("FCALL", "audit")])
        script = as_script(tag, call, steps)
        body = {"script": [script], "once": [under_once(op, script)]}.get(way, tagged(tag, steps))
        op.first_once = way == "once"
        done = self._transact(client, op, body)
        if way == "once":
            self.onces.append((op, body[0], [op.size + 1, *op.reply] if done else None))
        if done and way == "watch" and op.size != seen[1]:
            self.complaints.append(f"watch: {op} ran though its key had changed from {seen[1]}")

    def _look(self, client, tag, rng):
        op = self._begin(tag, "mixed", False)
        op.steps = draw_read(rng)
        self._transact(client, op, tagged(tag, [("LLEN", "mixed"), *op.steps]))

    def _transact(self, client, op, body):
        script = body[0][0] in ("EVALSHA", "EVAL_RO", "FCALL", "ONCE")
        commands = body if script else [("MULTI",), *body, ("FENCE", f"{{{op.tag}}}"), ("EXEC",)]
        if not self._finish(op, client.label, client.send(commands)):
            return False
        if op.reply is None:
            op.outcome = "refused"
            return False
        op.fence = None if script else op.reply.pop()
        op.size = op.reply.pop(0) - bool(op.token)
        return True

    def _lease(self, client, tag, rng):
        """Takes a key that expires, or learns who holds it."""
        op = self._begin(tag, "lease", True)
        op.era = len(self.eras) - 1
        command = ("SET", f"{{{tag}}}lease{op.era}", op.token, "NX", "GET", "PX", LEASE_MS)
        self._finish(op, client.label, client.send([command]))

    def _blob(self, client, tag, rng):
        """A pipeline of bare SETs and GETs of one key, whose value may be large."""
        ops, key = (
            [self._begin(tag, "blob", rng.random() < 0.5) for _ in range(rng.choice([1, 3]))],
            f"{{{tag}}}blob",
        )
        commands = [("SET", key, blob_of(op.token)) if op.token else ("GET", key) for op in ops]
        node, replies = client.label, client.send(commands)
        for index, op in enumerate(ops):
            if self._finish(op, node, replies, index) and not op.token:
                op.reply = name_of_blob(op.reply)
