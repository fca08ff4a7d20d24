"""What the reproductions about commands and rights share."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from kit import C, Error, tool, until

PYTHON = os.environ["VALKEY_BIN"] + "/python"


@contextlib.contextmanager
def up(*flags, port=9000):
    """Yields a scratch folder and the nodes of a cluster that `quorate up` starts with these flags."""
    with tempfile.TemporaryDirectory() as root:
        home = Path(root) / "cluster"
        try:
            must("up", *flags, "--port", port, "--dir", home, "--detach", "--set=maxmemory=128mb")
            yield Path(root), json.loads((home / "nodes.json").read_text())
        finally:
            tool("down", "--dir", home)


def must(*args, **how):
    code, text = tool(*args, **how)
    assert code == 0, (args, text)
    return text


def primaries(port):
    """The primaries' ports, in the order of their first slots."""
    with contextlib.closing(C(port)) as c:
        return list(dict.fromkeys(r[2][1] for r in sorted(c("CLUSTER", "SLOTS"))))


def shards(port):
    """The ports of each range's in-sync copies."""
    with contextlib.closing(C(port)) as c:
        return [{copy[1] for copy in r[2:]} for r in sorted(c("CLUSTER", "SLOTS"))]


def runs(pid):
    with contextlib.suppress(OSError):
        return open(f"/proc/{pid}/stat").read().split()[2] != "Z"


def stop_until_replaced(node, seed):
    """Stops a node with SIGTERM, and waits until a spare has taken its place."""
    os.kill(node["pid"], signal.SIGTERM)
    assert until(lambda: not runs(node["pid"]), 20)
    assert until(lambda: all(len(copies - {node["port"]}) == 3 for copies in shards(seed)), 40)
    time.sleep(2)


def await_as_spare(port, seed):
    """Waits for a node that was started again. If its old shard took it back, a drain makes it a spare."""
    assert until(lambda: C(port)("PING") == "PONG", 20)
    must("wait", f"127.0.0.1:{port}", "--timeout", 30)
    if until(lambda: any(port in copies for copies in shards(seed)), 2):
        must("drain", f"127.0.0.1:{port}", "--timeout", 30)
        assert until(lambda: not any(port in copies for copies in shards(seed)), 20)
        must("drain", f"127.0.0.1:{port}", "--undo")


def fill(port, keys):
    stored = 0
    for primary in primaries(port):
        with contextlib.closing(C(primary)) as c:
            stored += c.pipeline([("SET", key, 1) for key in keys]).count("OK")
    assert stored == len(keys), stored


def scan(port, *options):
    """The keys of a whole scan at one node, or its first error."""
    keys, cursor = [], "0"
    with contextlib.closing(C(port)) as c:
        for _ in range(10000):
            page = c("SCAN", cursor, *options)
            if isinstance(page, Error):
                return page
            cursor = page[0]
            keys += page[1]
            if cursor == "0":
                return keys
    raise AssertionError("the scan does not end")


class Application:
    """A program with a stock client. It connects at once, and then answers each order with one line."""

    def __init__(self, library, port):
        command = (
            [PYTHON, "-c", REDIS_PY, str(port)]
            if library == "redis-py"
            else ["node", "-e", NODE, library, str(port)]
        )
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.process.stdout.readline() == "connected\n"

    def __call__(self, order):
        print(order, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def close(self):
        self.process.kill()
        self.process.wait()


REDIS_PY = """
import json, redis, sys
r = redis.RedisCluster('127.0.0.1', int(sys.argv[1]), decode_responses=True)
orders = {'flush': r.flushall, 'dbsize': lambda: r.dbsize(target_nodes=r.PRIMARIES),
          'keys': lambda: r.keys('*', target_nodes=r.PRIMARIES), 'scan': lambda: list(r.scan_iter())}
print('connected', flush=True)
for order in sys.stdin:
    try:
        print(json.dumps({'value': orders[order.strip()]()}), flush=True)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        print(json.dumps({'error': repr(error)}), flush=True)
"""
NODE = """
(async () => {
  const [library, port] = process.argv.slice(1), seed = {host: '127.0.0.1', port: Number(port)};
  let each;
  if (library === 'ioredis') {
    const client = new (require('ioredis').Cluster)([seed]).on('error', () => {});
    await client.ping();
    each = (...words) => Promise.all(client.nodes('master').map((node) => node.call(...words)));
  } else {
    const client = require('redis').createCluster({rootNodes: [{socket: seed}]}).on('error', () => {});
    await client.connect();
    each = (...words) => Promise.all(client.masters.map(async (node) => (await client.nodeClient(node)).sendCommand(words)));
  }
  const orders = {flush: () => each('FLUSHALL'), keys: async () => (await each('KEYS', '*')).flat(),
                  dbsize: async () => (await each('DBSIZE')).reduce((a, b) => a + b)};
  console.log('connected');
  for await (const order of require('readline').createInterface({input: process.stdin}))
    console.log(JSON.stringify(await orders[order]().then((value) => ({value}), (error) => ({error: String(error)}))));
})();
"""


@contextlib.contextmanager
def valkey(port=9500):
    with tempfile.TemporaryDirectory() as folder:
        server = subprocess.Popen(
            [os.environ["VALKEY_BIN"] + "/valkey-server", "--port", str(port), "--dir", folder, "--save", ""],
            stdout=subprocess.DEVNULL,
        )
        try:
            assert until(lambda: C(port)("PING") == "PONG", 20)
            yield port
        finally:
            server.kill()
            server.wait()
