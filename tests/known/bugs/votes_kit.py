"""The addresses and the status of a fleet's nodes."""

import json

from kit import C


def at(port):
    return f"127.0.0.1:{port}"


def status(port):
    c = C(port, 3)
    try:
        return json.loads(c("QUORATE", "STATUS"))
    finally:
        c.close()
