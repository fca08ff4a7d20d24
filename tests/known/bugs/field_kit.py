"""What the field-* scripts share: a caching client, and users."""

import time

import kit


class Caching(kit.C):
    """A RESP3 connection that sets pushes aside. `heard` has each invalidated key, and None for "drop everything"."""

    def __init__(self, port, *options, login=()):
        super().__init__(port)
        self.heard = []
        self("HELLO", 3, *(("AUTH", *login) if login else ()))
        reply = self("CLIENT", "TRACKING", "ON", *options)
        assert reply == "OK", reply

    def take_push(self):
        push = self.read()
        if push[0] == "invalidate":
            self.heard += push[1] or [None]

    def reply(self):
        while self.f.peek(1)[:1] == b">":
            self.take_push()
        return self.read()

    def pipeline(self, commands):
        self.send(*commands)
        return [self.reply() for _ in commands]

    def drain(self, seconds=0.3):
        while self.ready(seconds):
            self.take_push()
        heard, self.heard = self.heard, []
        return heard

    def told(self, key, seconds=2):
        """Whether the key is invalidated, or the connection is closed, within that time."""
        limit = time.time() + seconds
        try:
            while not {key, None} & set(self.heard):
                if not self.ready(max(0, limit - time.time())):
                    return False
                self.take_push()
        except ConnectionError:
            pass
        return True


def user(root, name, *rules):
    """Makes or changes a user of the cluster at port 9000. Its password is "pw"."""
    (root / "pw").write_text("pw")
    code, text = kit.tool("user", "127.0.0.1:9000", name, "--add-password-file", root / "pw", "--", *rules)
    assert code == 0, text
