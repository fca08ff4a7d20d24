"""The clients that use gateways, replicas, queues, messages and cursors, beside those of audit_load.py."""

import contextlib
import random
import time

from audit_load import Load
from audit_messages import Listeners
from audit_model import GROWING, SCRIPT, as_script, draw_read, name_of_blob
from audit_nodes import wait_for
from audit_wire import Client, Failure, ReplicaClient

PATIENCE = 60  # longer than a gateway holds any request
ANNOUNCE = """local size = redis.call('RPUSH', KEYS[1], ARGV[1])
redis.call('SET', KEYS[2], 1, 'PX', 300) redis.call(ARGV[2], ARGV[3], ARGV[1])"""
ENDLESS = "while true do end"
GREEDY = "local s = string.rep('x', 1e6) pcall(string.rep, s, 200) return #string.rep(s, 200)"
SCANS = {"hash": ("HSCAN", 2), "set": ("SSCAN", 1), "zset": ("ZSCAN", 2)}


class Traffic(Load):
    """The first gateway is the steady one, which no episode stops."""

    def __init__(self, addresses, gateways=(), **options):
        super().__init__(addresses, **options)
        self.gateways = list(gateways)
        self.listeners = Listeners(self.addresses, self.gateways, self.tags)
        self.hard_times, self.stops, self.scans, self.key_scans = [], [], [], 0
        self.rekeyed = 0  # Since then, all nodes have been started with one cluster secret.

    def start(self, load_scripts=True):
        self.listeners.start()
        super().start(load_scripts)
        for tag in self.tags:
            self._spawn(self._repeat, ReplicaClient(self.addresses, 3, tag), tag, self._read, self.pause)
            self._spawn(self._repeat, Client(self.addresses, 5), tag, self._pop, self.pause)
            self._spawn(self._repeat, Client(self.addresses, 1), tag, self._push, 4 * self.pause)
            for gateway in self.gateways:
                self._spawn(self._repeat, self.through(gateway), tag, self._medley, 10 * self.pause)
                self._spawn(self._repeat, self.through(gateway), tag, self._act, self.pause)
            if self.gateways:
                self._spawn(self._repeat, Client(self.gateways, 0.3, "hasty"), tag, self._act, 3 * self.pause)
                self._spawn(self._repeat, self.through(self.gateways[0]), tag, self._push, 3 * self.pause)
                for _ in range(2):
                    self._spawn(self._repeat, self.through(self.gateways[0]), tag, self._pop, self.pause)
        tags = random.sample(self.tags, 3)
        self._spawn(self._repeat, Client(self.addresses, 1), tags[0], self._scan, 0.1)
        self._spawn(self._repeat, ReplicaClient(self.addresses, 1, tags[1]), tags[1], self._scan, 0.1)
        for gateway in self.gateways[:1]:
            self._spawn(self._repeat, self.through(gateway), tags[2], self._scan, 0.1)
            self._spawn(self._repeat, self.through(gateway), None, self._scan_keys, 0.1)

    def through(self, gateway):
        return Client([gateway], PATIENCE, "gateway")

    def keys(self, tag):
        return super().keys(tag) + [f"{{{tag}}}queue", f"{{{tag}}}gateway-queue"]

    def check_subscribers(self, seconds=10):
        """After all the faults, the steady gateway's subscriber still hears each kind of message from each slot."""
        for gateway in self.gateways[:1]:
            with contextlib.closing(self.through(gateway)) as client:
                events = client.insist([("CONFIG", "GET", "notify-keyspace-events")])[0][1]
                for tag in self.tags:
                    since = time.monotonic()
                    due = {"message", "smessage"} | ({"set"} if "K" in events else set())
                    try:
                        wait_for(
                            lambda t=tag, d=due, s=since: not self._unheard(client, t, d, s),
                            "message",
                            seconds,
                            0,
                        )
                    except AssertionError:
                        yield f"deaf: the subscriber at {gateway} no longer gets {due} for {tag}"

    def _unheard(self, client, tag, due, since):
        token = f"probe{tag}-{time.monotonic()}"
        note = ("SET", f"{{{tag}}}note:{token}", 1, "PX", 1)
        client.send([("PUBLISH", tag, token), ("SPUBLISH", f"{{{tag}}}news", token), note])
        time.sleep(0.05)
        heard = [m for m in self.listeners.heard[-2000:] if m.token.startswith(f"probe{tag}")]
        due -= {m.what for m in heard if m.listener == client.address and m.time > since}
        return due

    def run_doomed_script(self, client, tag, rng, ending=GREEDY):
        """It writes and publishes, and is then stopped. Whatever the client hears, nothing may remain."""
        op = self._begin(tag, "list", True)
        script = self._announcement(op, rng, ending)
        around = self._begin(tag, "string", True)
        commands = [("MULTI",), ("APPEND", f"{{{tag}}}string", around.token), script, ("EXEC",)]
        node, replies = client.label, client.send(rng.choice([commands, [script]]))
        reply = replies[-1] if replies else Failure("INDOUBT")
        stopped = isinstance(reply, Failure) and ("stopped" in reply or reply.startswith("EXECABORT"))
        if not stopped and not (
            isinstance(reply, Failure) and (reply.refused or reply.startswith("INDOUBT"))
        ):
            self.complaints.append(f"odd: a script that cannot end got {reply} from {node}")
        for doomed in (op, around):
            doomed.end, doomed.outcome, doomed.steps = time.monotonic(), "refused", ["stopped"] * stopped
            doomed.node = f"doomed {node}"
            self.ops.append(doomed)

    def _actions(self):
        return super()._actions() | {self._burst: 2, self._announce: 2, self.run_doomed_script: 0.02}

    def _burst(self, client, tag, rng, writes=0.7):
        """A pipeline on one object, sent at once or bit by bit, so that a fault finds it half done."""
        kind = rng.choice(["string", "list", "stream"])
        ops = [self._begin(tag, kind, rng.random() < writes) for _ in range(rng.choice([2, 5, 12]))]
        add, measure, _ = GROWING[kind]
        key = f"{{{tag}}}{kind}"
        commands = [add(key, op.token) if op.token else (measure, key) for op in ops]
        node, replies = client.label, client.send(commands, gap=rng.choice([0, 0.003]))
        for index, op in enumerate(ops):
            op.turn = (id(ops), ops[0].start, index)
            self._finish(op, node, replies, index)

    def _medley(self, client, tag, rng):
        """A pipeline on the list whose parts a gateway must carry in different ways, and yet keep in order."""
        key, push = f"{{{tag}}}list", "return redis.call('RPUSH', KEYS[1], ARGV[1])"
        ops, commands, places = [self._begin(tag, "list", True) for _ in range(5)], [], []
        for op in ops:
            plain = ("RPUSH", key, op.token)
            ways = [
                [plain],
                [("MULTI",), plain, ("EXEC",)],
                [("WATCH", f"{key}-idle"), ("MULTI",), plain, ("EXEC",)],
                [("BLPOP", f"{key}-idle", 0.01), plain],
                [("UNLINK", *(f"{{{other}}}list-idle" for other in self.tags)), plain],
                [("EVAL", push, 1, key, op.token, "x" * 1_100_000)],
            ]
            commands += rng.choices(ways, [4, 2, 2, 2, 2, 1])[0]
            places.append(len(commands) - 1)
        node, replies = client.label, client.send(commands)
        for index, (op, place) in enumerate(zip(ops, places)):
            op.turn, reply = (id(ops), ops[0].start, index), replies and replies[place]
            op.holds_up_others = any(command[0] == "UNLINK" for command in commands[place:])
            if replies and reply is None:  # Its WATCH was lost.
                op.end, op.node, op.outcome = time.monotonic(), node, "refused"
                self.ops.append(op)
            else:
                self._finish(op, node, replies and (reply if isinstance(reply, list) else [reply]))

    def _read(self, client, tag, rng):
        if rng.random() < 0.005:
            client.move()
        match rng.randrange(4):
            case 0:
                self._measure(client, tag, rng)
            case 1:
                self._burst(client, tag, rng, writes=0)
            case 2:
                op = self._begin(tag, "blob", False)
                if self._finish(op, client.label, client.send([("GET", f"{{{tag}}}blob")])):
                    op.reply = name_of_blob(op.reply)
            case 3:
                op = self._begin(tag, "mixed", False)
                op.steps = draw_read(rng)
                self._transact(
                    client, op, [as_script(tag, ("EVAL_RO", SCRIPT), [("LLEN", "mixed"), *op.steps])]
                )

    def _announcement(self, op, rng, ending="return size"):
        verb, channel = rng.choice(
            [("PUBLISH", op.tag), ("PUBLISH", f"{{{op.tag}}}wire"), ("SPUBLISH", f"{{{op.tag}}}news")]
        )
        keys = f"{{{op.tag}}}list", f"{{{op.tag}}}note:{op.token}"
        return ("EVAL", f"{ANNOUNCE} {ending}", 2, *keys, op.token, verb, channel)

    def _announce(self, client, tag, rng):
        """A write and a message about it: in a script, in a transaction, or one behind the other."""
        op = self._begin(tag, "list", True)
        script = self._announcement(op, rng)
        push, note, publish = (
            ("RPUSH", script[3], op.token),
            ("SET", script[4], 1, "PX", 300),
            (*script[6:], op.token),
        )
        way = rng.choice([[script], [("MULTI",), push, note, publish, ("EXEC",)], [push, publish]])
        op.steps = ["then publish"] * (len(way) == 2)
        node, replies = client.label, client.send(way)
        if replies and len(way) > 2:
            replies = replies[-1] if isinstance(replies[-1], list) else replies[-1:]
        self._finish(op, node, replies, 0)

    def _queue(self, client):
        """The steady gateway has a queue of its own, from which no job at all may vanish."""
        return "gateway-queue" if client.way == "gateway" else "queue"

    def _push(self, client, tag, rng):
        op = self._begin(tag, self._queue(client), True)
        self._finish(op, client.label, client.send([("RPUSH", f"{{{tag}}}{op.kind}", op.token)]))

    def _pop(self, client, tag, rng):
        op = self._begin(tag, self._queue(client), False)
        key, wait = f"{{{tag}}}{op.kind}", rng.choice([0.02, 0.3, 2])
        command = rng.choice([("BLPOP", key, wait), ("BLMPOP", wait, 1, key, "LEFT")])
        if self._finish(op, client.label, client.send([command])) and op.reply:
            op.reply = op.reply[1] if command[0] == "BLPOP" else op.reply[1][0]

    def _pages(self, client, command, rest):
        """Every page of one slow scan, through whatever faults come, or None if the load ended first."""
        cursor, found, since = "0", [], time.monotonic()
        while not self.stopping.wait(rest):
            replies = client.send([command(cursor)])
            if replies and not isinstance(replies[0], Failure):
                cursor = replies[0][0]
                found += replies[0][1]
                if cursor == "0":
                    return found
            elif replies and "invalid cursor" in replies[0] and since < self.rekeyed:
                break
            elif replies and not replies[0].refused and not replies[0].startswith("INDOUBT"):
                self.complaints.append(f"cursor: {command(cursor)} got {replies[0]} from {client.label}")
                break
        return None

    def _scan(self, client, tag, rng):
        op = self._begin(tag, rng.choice(list(SCANS)), False)
        verb, step = SCANS[op.kind]
        found = self._pages(client, lambda cursor: (verb, f"{{{tag}}}{op.kind}", cursor, "COUNT", 10), 0.04)
        if found is not None:
            op.end, op.node, op.outcome, op.reply = time.monotonic(), client.label, "ok", found[::step]
            self.scans.append(op)

    def _scan_keys(self, client, _, rng):
        """Through a gateway, SCAN covers the cluster."""
        found = self._pages(
            client, lambda cursor: ("SCAN", cursor, "MATCH", "*ballast*7", "COUNT", 300), 0.03
        )
        if found is not None:
            self.key_scans += 1
            self.complaints += self.check_key_scan(found)

    def check_key_scan(self, found):
        due = {key for tag in self.tags for key, _ in self._ballast(tag) if key.endswith("7")}
        if missed := due - set(found):
            yield f"skipped: SCAN missed {len(missed)} keys, such as {min(missed)}, by {time.monotonic()}"
