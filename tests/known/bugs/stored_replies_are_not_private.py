"""A guard test: does a shard keep one user's stored replies from another user, who has no rights at all?
The gateway's session ids follow from the id that it prints, since both come from one SplitMix64 stream."""

import os
import re
import struct
import tempfile
import time
import urllib.request

from kit import C, cluster, end, gw, owner

M, G = 2**64 - 1, 0x9E3779B97F4A7C15


def mix(z):
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & M
    z = (z ^ z >> 27) * 0x94D049BB133111EB & M
    return z ^ z >> 31


def unshift(z, n):
    return z ^ z >> n ^ z >> 2 * n


def unmix(z):
    z = unshift(z, 31) * pow(0x94D049BB133111EB, -1, 2**64) & M
    return unshift(unshift(z, 27) * pow(0xBF58476D1CE4E5B9, -1, 2**64) & M, 30)


def tag(session, sequence, slot):
    return struct.pack("<5QH", session, sequence, 1, 0, int(time.time() * 1000), slot)


with tempfile.TemporaryDirectory() as d:
    open(f"{d}/acl", "w").write(
        "user default on >admin-pw ~* &* +@all\nuser trips on >pw1 ~hold:* +@all -@dangerous\nuser guest on >pw2 -@all\n"
    )
    env = {**os.environ, "QUORATE_PASSWORD": "admin-pw"}
    with cluster(shards=1, settings=[f"acl-file={d}/acl"], env=env) as (root, nodes), gw(nodes) as g:
        app = C(g.port)
        app("AUTH", "trips", "pw1")
        app("SET", "hold:1", "card-4242")
        print("app:", app("GETSET", "hold:1", "next"))
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{g.port}/metrics").read().decode()
        state = unmix(int(re.search(r'id="(\w+)"', metrics)[1], 16))
        session = mix(mix(state + 3 * G & M) + G & M) | 1
        node = owner(nodes, "hold:1", "admin-pw")[0]
        guest = C(node["port"])
        guest("AUTH", "guest", "pw2")
        print("guest GET:", guest("GET", "hold:1"))
        leaked = guest("TAGGED", tag(session, 2, 0), "PING")
        print("guest repeats the app's tag:", leaked)
        guest("TAGGED", tag(session, 3, 0), "AUTH", "guest", "pw2")  # Any command that answers OK.
        acked, value = app("SET", "hold:2", "12.50"), app("GET", "hold:2")
        print("app SET:", acked, " app GET:", value)
        end(
            leaked != ["card-4242"] and value == "12.50",
            f"leaked {leaked}; an acknowledged SET reads back as {value}",
        )
