"""Subscribers that record all they hear, at every node and gateway, and the judge of that record.

Each message carries the token of a write to its tag's list, which was made in the same step or just before.
"""

import contextlib
import dataclasses
import random
import socket
import threading
import time
from collections import Counter, namedtuple

from audit_judge import check_order
from audit_wire import Failure, Link

Heard = namedtuple("Heard", "time listener at_node what token")


class Listeners:
    def __init__(self, nodes, gateways, tags):
        self.nodes, self.gateways, self.tags = nodes, gateways, tags
        self.heard, self.links, self.stopping = [], {}, threading.Event()
        self.subscriptions = [("SSUBSCRIBE", f"{{{tag}}}news") for tag in tags]

    def start(self):
        for address in self.nodes + self.gateways:
            threading.Thread(target=self._listen, args=(address,), daemon=True).start()

    def stop(self):
        self.stopping.set()
        for link in list(self.links.values()):
            with contextlib.suppress(OSError):
                link.socket.shutdown(socket.SHUT_RDWR)

    def __getstate__(self):
        return vars(self) | dict.fromkeys(["links", "stopping"])

    def _listen(self, address):
        channels = self.tags + [f"{{{tag}}}wire" for tag in self.tags]
        patterns = [f"__keyspace@0__:{{{tag}}}note:*" for tag in self.tags]
        while not self.stopping.wait(0.05):
            protocol, renewed = random.choice([2, 3]), time.monotonic()
            with contextlib.suppress(OSError), contextlib.closing(Link(address, 3, protocol)) as link:
                link.socket.settimeout(None)
                link.write([("SUBSCRIBE", *channels), ("PSUBSCRIBE", *patterns), *self.subscriptions])
                self.links[address] = link
                while not self.stopping.is_set():
                    # A node drops the channels of slots that it loses. A gateway must keep them by itself.
                    if address in self.nodes and time.monotonic() > renewed + 0.5:
                        link.write(self.subscriptions)
                        renewed = time.monotonic()
                    match link.read():
                        case ["message" | "smessage" as what, _, token]:
                            pass
                        case ["pmessage", _, channel, what]:
                            token = channel.rsplit(":", 1)[1]
                        case Failure() as refusal if refusal.startswith("STANDBY"):
                            break  # It subscribes again, until its cluster serves.
                        case _:
                            continue
                    self.heard.append(Heard(time.monotonic(), address, address in self.nodes, what, token))


def check_messages(heard, history, tokens):
    """`history` and `tokens` are those of one tag's list."""
    writes, first = {op.token: op for op in history if op.token}, {}
    places, latest = {token: place for place, token in enumerate(tokens)}, {}
    heard = [message for message in heard if message.token in writes]
    for message in heard:
        op = writes[message.token]
        # A PUBLISH behind a write of its own may go out although that write was refused.
        if op.steps == ["then publish"] and op.outcome != "ok" and not str(op.reply).startswith("INDOUBT"):
            continue
        first.setdefault(op.token, message.time)
        if op.token not in places:
            yield f"rumour: {message} tells of a write that did not last: {op}"
        elif message.what == "set" and message.at_node:
            if places[op.token] < latest.get(message.listener, 0):
                yield f"shuffled: {message} came after the event of a later change"
            latest[message.listener] = places[op.token]
    # An event comes from one node only, so all the nodes' subscribers count as one.
    counts = Counter(
        ("the nodes" if m.at_node and "message" not in m.what else m.listener, m.what, m.token) for m in heard
    )
    yield from (f"echo: {key} came {n} times: {writes[key[2]]}" for key, n in counts.items() if n > 1)

    # Hearing of a write is as good as its acknowledgement: no later request may miss it.
    def as_heard(op):
        end = min(first[op.token], op.end) if op.outcome == "ok" else first[op.token]
        return dataclasses.replace(op, outcome="ok", end=end)

    if not any(check_order(history, tokens, None)):
        sooner = [as_heard(op) if op.token in first and op.token in places else op for op in history]
        yield from (f"early: a message left too soon: {f}" for f in check_order(sooner, tokens, None))
