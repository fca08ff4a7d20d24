"""Stock clients are idle while a primary is stopped, comes back as a spare, and takes the place of a stopped replica of the other
shard. Its folder was emptied. SCAN and KEYS at every
primary must then list every key or fail. With --control the clients connect afterwards."""

import contextlib
import shutil
import time

from commands_kit import Application, await_as_spare, fill, primaries, shards, stop_until_replaced, up
from kit import CONTROL, children, command_of, end

KEYS = [f"hold:{i}" for i in range(1500)]


def listings(first_port):
    with (
        up("--shards", 2, "--spares", 1, "--racks", 7, port=first_port) as (root, nodes),
        children() as spawn,
        contextlib.ExitStack() as stack,
    ):
        fill(first_port, KEYS)
        by_port, (mover, other) = {n["port"]: n for n in nodes}, primaries(first_port)
        seed, replica = (min(copies - {mover, other}) for copies in shards(first_port))

        def connect():
            return {
                order: stack.enter_context(contextlib.closing(Application("redis-py", seed)))
                for order in ("scan", "keys")
            }

        clients = {} if CONTROL else connect()
        assert all(set(client(order)["value"]) == set(KEYS) for order, client in clients.items())
        command = command_of(by_port[mover])
        stop_until_replaced(by_port[mover], seed)
        shutil.rmtree(command[command.index("--dir") + 1])
        spawn(command)
        await_as_spare(mover, seed)
        stop_until_replaced(by_port[replica], seed)
        if mover not in shards(seed)[1]:
            return None  # The cluster has placed its copies otherwise.
        time.sleep(3)
        answers = {order: client(order) for order, client in (clients or connect()).items()}
        return {
            order: len(set(answer["value"])) if "value" in answer else "an error"
            for order, answer in answers.items()
        }


got = listings(9000) or listings(9100)
assert got
end({*got.values()} <= {len(KEYS), "an error"}, f"of {len(KEYS)} keys, redis-py got {got}")
