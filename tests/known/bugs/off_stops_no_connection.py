"""After `quorate user NAME off` has succeeded, that user's open connections must write nothing. After a password is removed, a gateway must refuse it to new
clients. The control changes another user."""

import os
import time
from pathlib import Path

from kit import CONTROL, C, Error, cluster, end, gw, owner, tool, until


def login(port, *words, timeout=15):
    """A connection that has sent AUTH. Its `auth` is the reply."""
    c = C(port, timeout)
    c.auth = c("AUTH", *words)
    return c


def secret(root, word):
    """A file that holds this word."""
    Path(root, word).write_text(word + "\n")
    return str(Path(root, word))


os.environ["QUORATE_PASSWORD"] = "admin-pw"
with cluster(shards=1) as (root, nodes), gw(nodes) as g:

    def user(*words):
        return tool("user", "127.0.0.1:9000", *words)[0]

    port = owner(nodes, "k", "admin-pw")[0]["port"]
    for name in "a", "b", "other":
        assert user(name, "on ~* +@all", "--add-password-file", secret(root, "pw")) == 0

    def write(c):
        try:
            return c("SET", "k", 1)
        except OSError:
            return Error("closed")

    open_ones = [login(port, "a", "pw"), login(g.port, "a", "pw")]
    assert [write(c) for c in [*open_ones, login(g.port, "b", "pw")]] == ["OK"] * 3
    assert user("other" if CONTROL else "a", "off") == 0
    after_off = [write(c) for c in open_ones]
    assert user("other" if CONTROL else "b", "--remove-password-file", secret(root, "pw")) == 0
    began = time.time()
    fresh = write(login(g.port, "b", "pw"))
    until(lambda: CONTROL or login(g.port, "b", "pw").auth != "OK", 15)
    got = [*after_off, fresh]
    end(
        got == ["OK"] * 3 if CONTROL else "OK" not in got,
        f"after off, SET at a node and at a gateway: {after_off}; a new client with the removed password: {fresh!r}, for {time.time() - began:.1f} s",
    )
