"""A following backup, and clients that record a history against which any restored moment can be checked."""

import bisect
import datetime
import math
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import QUORATE, Connection, Error, wait_until
from harness.cluster import CRASH
from harness.process import Process

FAR_DEADLINE = 4102444800000
WIDEST_BOUND = 510  # In milliseconds, of a right clock. A node takes no reading of another that is slower.
# Runs a step's commands, unless that step has run.
SCRIPT = """
if tonumber(redis.call('GET', KEYS[1]) or 0) < tonumber(ARGV[1]) then
  for _, command in ipairs(cjson.decode(ARGV[2])) do redis.call(unpack(command)) end
end
return 1
"""


def now():
    return time.time() * 1000


def shown(millis):
    moment = datetime.datetime.fromtimestamp(millis // 1000, datetime.UTC)
    return f"{moment:%Y-%m-%dT%H:%M:%S}.{millis % 1000:03}Z"


def parsed(text):
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)


def next_moment(after=WIDEST_BOUND):
    """A time so many milliseconds after all that has been answered, and before all that is yet to be sent."""
    moment = math.floor(now()) + 1 + after
    wait_until(lambda: now() > moment)
    return moment


def restore(target, backup, moment, *options, check=True):
    command = "restore", target.address, backup, "--until", shown(moment), "--replace", "--yes", *options
    return target.run(*command, check=check)


def shortfall_in(text):
    """For how many milliseconds before its time a restore says that it may lack writes."""
    return int(re.search(r"may lack those of the last (\d+) ms", text)[1])


def spans_in(text):
    return [(parsed(first), parsed(last)) for first, last in re.findall(r"(\S+Z) to (\S+Z)", text)]


class Following(Process):
    def __init__(self, cluster, folder, *options, address=None, name="following"):
        super().__init__(folder.with_name(f"{name}.log"))
        self.cluster, self.folder, self.options, self.address = cluster, folder, options, address

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()
        assert not CRASH.search(self.log()), self.log()

    def start(self):
        command = (
            QUORATE,
            "backup",
            self.address or self.cluster.address,
            self.folder,
            "--follow",
            *self.options,
        )
        self.spawn(list(map(str, command)), self.cluster.env)

    def wait_saved(self, moment=None):
        """Returns a time that is covered, which is no earlier than that moment, or else the present."""
        moment = moment or next_moment()

        def saved():
            assert self.running, self.log()
            times = re.findall(r"Saved through (\S+), lag ", self.log())
            return times and parsed(times[-1]) >= moment and parsed(times[-1])

        return wait_until(saved, "the backup to catch up", 120)


def commands_of(rider, step):
    commands = [
        ("SET", f"{{{rider}}}step", step),
        ("INCRBY", f"{{{rider}}}wallet", step),
        ("RPUSH", f"{{{rider}}}outbox", step),
        ("SET", f"{{{rider}}}draft", step, "PXAT", FAR_DEADLINE + step),
        ("RENAME", f"{{{rider}}}draft", f"{{{rider}}}hold"),
        ("SET", f"{{{rider}}}quote", step, "PX", 1),
    ]
    return [list(map(str, command)) for command in commands]


def library(version):
    return f"#!lua name=fares\nredis.register_function('version', function() return {version} end)"


class History:
    """Each rider takes numbered steps: transactions, scripts and scripts under ONCE, half through a gateway."""

    def __init__(self, cluster, gateway, riders=48, threads=4):
        self.cluster, self.gateway = cluster, gateway
        self.steps = {f"rider{n}": [] for n in range(riders)}  # When each was first sent, and when answered.
        self.flushes = []  # The same, with each rider's last step before it.
        self.versions = []
        self.locks = [threading.Lock() for _ in range(threads)]
        self.stopping = False
        self.pool = ThreadPoolExecutor(threads)

    def __enter__(self):
        self.load_function()
        self.writers = [self.pool.submit(self.write, index) for index in range(len(self.locks))]
        return self

    def __exit__(self, *_):
        self.stopping = True
        for writer in self.writers:
            writer.result()

    def write(self, index):
        chance, connections, homes = random.Random(index), {}, {}
        riders = list(self.steps)[index :: len(self.locks)]

        def attempt(rider, requests):
            address = (
                homes.pop(rider, None) or chance.choice(self.cluster.awake() or self.cluster.nodes).address
            )
            address = self.gateway.address if index % 2 else address
            host, port = address.split(":")
            connection = connections.pop(address, None) or Connection(host, int(port), 120)
            reply = connection.pipeline(requests)[-1]
            connections[address] = connection
            if not isinstance(reply, Error) or reply.code == "MOVED":
                homes[rider] = reply.split()[2] if isinstance(reply, Error) else address
            return reply

        while not self.stopping:
            rider = riders[int(len(riders) * chance.random() ** 2)]
            step = len(self.steps[rider]) + 1
            commands = commands_of(rider, step)
            script = "EVAL", SCRIPT, 1, commands[0][1], step, str(commands).replace("'", '"')
            once = "ONCE", f"{{{rider}}}token{step}", 3_600_000, *script
            tries = [[[("MULTI",), *commands, ("EXEC",)], [once], [script]][step % 3]]
            with self.locks[index]:
                sent = now()
                again = [once if step % 3 == 1 else script]
                wait_until(lambda: attempt(rider, tries.pop() if tries else again), "a step", 180)  # noqa: B023
                self.steps[rider].append((sent, now()))
            time.sleep(0.001)

    def everywhere(self, *command):
        sent = now()
        wait_until(lambda: self.gateway.call(*command, timeout=120), command)
        return sent, now()

    def flush(self):
        for lock in self.locks:
            lock.acquire()
        try:
            before = {rider: len(steps) for rider, steps in self.steps.items()}
            self.flushes.append((*self.everywhere("FLUSHALL"), before))
        finally:
            for lock in self.locks:
                lock.release()

    def load_function(self):
        self.versions.append(self.everywhere("FUNCTION", "LOAD", "REPLACE", library(len(self.versions) + 1)))

    def wait_for_steps(self, count=100):
        goal = sum(map(len, self.steps.values())) + count
        wait_until(lambda: sum(map(len, self.steps.values())) >= goal, "more steps", 180)

    def check(self, node, moment, shortfall):
        """The node must have all that was answered before the moment's shortfall, nothing sent after the moment, and
        no half step."""

        def possible(events):
            answered = bisect.bisect_left(events, moment - shortfall, key=lambda event: event[1])
            return range(answered, bisect.bisect_left(events, moment, key=lambda event: event[0]) + 1)

        def state(rider, flushes, last):
            steps = range(self.flushes[flushes - 1][2][rider] + 1 if flushes else 1, last + 1)
            values = [str(last), str(sum(steps)), str(last)] if steps else [None] * 3
            tokens = sum(step % 3 == 1 for step in steps)
            return [
                [*values, None, None],
                list(map(str, steps)),
                FAR_DEADLINE + last if steps else -2,
                tokens,
            ]

        with node.connect() as connection:
            assert connection.call("FCALL", "version", 0) in possible(self.versions)
            for rider, steps in self.steps.items():
                names = ["step", "wallet", "hold", "draft", "quote"]
                found = connection.pipeline(
                    [
                        ("MGET", *(f"{{{rider}}}{name}" for name in names)),
                        ("LRANGE", f"{{{rider}}}outbox", 0, -1),
                        ("PEXPIRETIME", f"{{{rider}}}hold"),
                        ("EXISTS", *(f"{{{rider}}}token{step}" for step in range(1, len(steps) + 2, 3))),
                    ]
                )
                allowed = [
                    state(rider, count, last) for count in possible(self.flushes) for last in possible(steps)
                ]
                assert found in allowed, (
                    f"{rider} at {shown(moment)}: {found[0]}, not {[each[0] for each in allowed]}"
                )
