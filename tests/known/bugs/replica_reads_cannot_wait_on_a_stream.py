"""ioredis with scaleReads 'slave' waits in XREAD BLOCK, and an entry is added. It must get the entry, as it does from Valkey.

With --control it reads from the primary. It needs ioredis on NODE_PATH.
"""

import subprocess

from kit import CONTROL, cluster, end

PROGRAM = """
const {Cluster} = require('ioredis'), seeds = [{host: '127.0.0.1', port: 9000}];
const reader = new Cluster(seeds, {scaleReads: process.argv[1]}), writer = new Cluster(seeds);
setTimeout(() => writer.xadd('events', '1-1', 'f', 'v'), 2000);
reader.xread('BLOCK', 5000, 'STREAMS', 'events', '$').then(JSON.stringify, String)
  .then(reply => { console.log(reply); process.exit(0) });
"""
with cluster():
    said = subprocess.check_output(["node", "-e", PROGRAM, "master" if CONTROL else "slave"], text=True)
    end("1-1" in said, said.strip())
