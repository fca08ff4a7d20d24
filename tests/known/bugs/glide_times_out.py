"""Glide, on its defaults, increments a counter through a gateway while one rack freezes. It must see no error. The control freezes nothing.
It needs node, with @valkey/valkey-glide on NODE_PATH."""

import json
import signal
import subprocess
import time

from kit import CONTROL, ask, cluster, end, gw, owner, signal_all

CLIENT = """(async () => {
  const c = await require('@valkey/valkey-glide').GlideClient.createClient({addresses: [{host: '127.0.0.1', port: 8990}]});
  let done = 0, errors = []; console.log('ready');
  for (const stop = Date.now() + 5000; Date.now() < stop; await new Promise(r => setTimeout(r, 10)))
    try { await c.incr('k'); done++ } catch (e) { errors.push(e.message) }
  console.log(JSON.stringify([done, errors])); process.exit(0) })()"""
with cluster() as (root, nodes), gw(nodes) as g:
    rack = [n for n in nodes if n["rack"] == owner(nodes, "k")[0]["rack"]]
    client = subprocess.Popen(["node", "-e", CLIENT], stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline()
    time.sleep(1)
    if not CONTROL:
        signal_all(rack, signal.SIGSTOP)
    done, errors = json.loads(client.communicate(timeout=30)[0].strip().split("\n")[-1])
    signal_all(rack, signal.SIGCONT)
    end(not errors, f"{done} acknowledged, the counter is {ask(g.port, 'GET', 'k')}, errors {errors}")
