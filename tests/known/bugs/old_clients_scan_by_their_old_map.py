"""Debian's redis-rb and phpredis are connected straight to the nodes while a shard is added. Afterwards each lists all keys, and tries again after an error.
A listing that succeeds must be whole, and the PHP process must live. The control adds no shard."""

import subprocess
import tempfile
import time

from kit import CONTROL, ask, end, tool

RUBY = """require 'redis'; r = Redis.new(cluster: ['redis://127.0.0.1:9000']); $stdout.sync = true
while gets do puts((r.scan_each.to_a.uniq.size rescue 'error')) end"""
PHP = """$r = new RedisCluster(null, ['127.0.0.1:9000']);
while (fgets(STDIN)) try {
  $keys = [];
  foreach ($r->_masters() as $node) { $at = null; do foreach ($r->scan($at, $node) ?: [] as $k) $keys[$k] = 1; while ($at > 0); }
  echo count($keys), "\\n";
} catch (Exception $e) { echo "error\\n"; }"""
PHP_KEYS = """$r = new RedisCluster(null, ['127.0.0.1:9000']);
while (fgets(STDIN)) try { echo count($r->keys('*')), "\\n"; } catch (Throwable $e) { echo "error\\n"; }"""


def listing(client):
    if client.poll() is not None:
        return f"exit {client.returncode}"
    client.stdin.write("\n")
    client.stdin.flush()
    said = client.stdout.readline().strip()
    time.sleep(0.2)
    return said


with tempfile.TemporaryDirectory() as root:
    try:
        assert tool("up", "--shards", 3, "--spares", 3, "--port", 9000, "--dir", root, "--detach")[0] == 0
        for i in range(300):
            ask(9000, "SET", f"k{i}", i)
        commands = {
            "ruby scan": ["ruby", "-e", RUBY],
            "php scan": ["php", "-r", PHP],
            "php keys": ["php", "-r", PHP_KEYS],
        }
        clients = {
            n: subprocess.Popen(c, stdin=-1, stdout=-1, stderr=subprocess.STDOUT, text=True)
            for n, c in commands.items()
        }
        assert all(listing(c) == "300" for c in clients.values())
        if not CONTROL:
            assert tool("reshard", "127.0.0.1:9000", "--shards", 4, "--yes")[0] == 0
        time.sleep(4)
        seen = {n: [listing(c) for _ in range(6)] for n, c in clients.items()}
        end(all(s in ("300", "error") for said in seen.values() for s in said), seen)
    finally:
        tool("down", "--dir", root)
