"""Users, secrets and certificates change as docs/live-changes.md describes, while nodes fail."""

import contextlib
import math
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import audit_tls
from audit_nodes import QUORATE, say, succeeds, tool, wait_for
from audit_service_faults import ServiceFaults
from audit_wire import Failure, Link, admin


def as_user(address, login, *commands):
    """The replies to the login and to each command, on a connection that had no rights before."""
    with contextlib.closing(Link(address, 15, login=False)) as link:
        return link.send([("AUTH", *login), *commands])


def check_rights(address, replies):
    """They answer a login, a read and a write of the user's key, and a read of another, also from a script."""
    login, read, write, *forbidden = replies
    if login != "OK" or any(isinstance(r, Failure) and not r.refused for r in (read, write)):
        yield f"rights: {address} refused what the user may do: {replies}"
    if not all(isinstance(reply, Failure) for reply in forbidden):
        yield f"rights: {address} allowed what the user may not do: {replies}"


class AccessFaults(ServiceFaults):
    def _user(self, name, *words):
        tool("user", self._running(), name, *words)

    def _password(self):
        """A new password, and a file that holds it."""
        password = os.urandom(16).hex()
        (self.nodes.folder / f"password-{password}").write_text(password)
        return password, self.nodes.folder / f"password-{password}"

    def _primary_of(self, tag):
        return self._address_of(self._shard_of(tag)["primary"])

    def _try_for_ever(self, address, login, key, stop):
        while not stop.wait(0.002):
            with contextlib.suppress(OSError):
                *_, read, write = as_user(address, login, ("READONLY",), ("GET", key), ("SET", key, "stolen"))
                if not isinstance(read, Failure) or not isinstance(write, Failure):
                    self.load.complaints.append(
                        f"revoked: {address} gave {read}, {write} for an old password"
                    )
                    return

    def revoke_password(self):
        """A node that missed the change never serves the old password, nor does anyone after a further crash."""
        tag, name = self.rng.choice(self.load.tags), f"user{self.rng.getrandbits(32)}"
        (old, old_file), (new, new_file), key = self._password(), self._password(), f"{{{tag}}}{name}"
        self._user(name, f"on ~{key} +@all -@dangerous", "--add-password-file", old_file)
        for address in [self._primary_of(tag), *self.nodes.gateways]:
            self._check_rights(address, (name, old), tag)

        away = self._address_of(self.rng.choice(self._shard_of(tag)["in_sync"]))
        self.nodes.stop(signal.SIGKILL, away)
        self._user(name, "--add-password-file", new_file)
        self._user(name, "--remove-password-file", old_file)
        stop = threading.Event()
        with ThreadPoolExecutor() as pool:
            try:
                for address in {away, self._running(), self._running()}:
                    pool.submit(self._try_for_ever, address, (name, old), key, stop)
                self.nodes.start(away)
                self._any_crash()
            finally:
                stop.set()
        everyone = self.nodes.addresses + self.nodes.gateways
        self._await_refusal(everyone, (name, old))
        for address in everyone:
            self._check_rights(address, (name, new), tag)
        as_user(self.nodes.gateways[0], (name, new), ("DEL", key))
        self._user(name, "--delete")
        self._await_refusal(self.nodes.addresses, (name, new), 0)

    def _check_rights(self, address, login, tag):
        mine, other = f"{{{tag}}}{login[0]}", f"{{{tag}}}begun"
        script = ("EVAL", "return redis.call('GET', ARGV[1])", 1, mine, other)
        replies = as_user(address, login, ("GET", mine), ("SET", mine, 1), ("GET", other), script)
        self.load.complaints += check_rights(address, replies)

    def _await_refusal(self, addresses, login, seconds=11):
        def refused():
            return all(str(as_user(address, login)[0]).startswith("WRONGPASS") for address in addresses)

        wait_for(refused, "refusal of a password that was removed", seconds)

    def rotate_secret(self):
        """A node restarts or sleeps in the midst of it. Afterwards the old secret lets no one in."""
        old, victim = self.nodes.secret.read_text(), self._pick("primary", "replica")
        guide = next(node for node in self.nodes.addresses if node != victim)
        self.load.rekeyed = math.inf
        audit_tls.replace(self.nodes.secret, os.urandom(16).hex())
        with ThreadPoolExecutor() as pool:
            pool.submit(succeeds, "reload", guide)
            time.sleep(self.rng.uniform(0, 0.05))
            if self.rng.random() < 0.5:
                self._crash(victim)
            else:
                self.nodes.signal(signal.SIGSTOP, victim)
                self._expect_writes()
                self.nodes.signal(signal.SIGCONT, victim)
        wait_for(lambda: admin(victim, "NODE") and succeeds("reload", guide), "reload", 30)
        self.nodes.settle()
        with self._outsider(old) as outsider:
            self._restart_in_turn(self.nodes.addresses)
            if admin(outsider, "NODE")["cluster"]:
                self.load.complaints.append("secret: a node with the old one has joined")
        self.load.rekeyed = time.monotonic()

    @contextlib.contextmanager
    def _outsider(self, secret):
        host, port = self.nodes.own_host, self.nodes.first_port - 1
        command = [QUORATE, "node", "--dir", self.nodes.folder / "outsider", "--bind", host, f"--port={port}"]
        command += ["--join", ",".join(self.nodes.addresses)]
        environment = os.environ | {"QUORATE_CLUSTER_SECRET": secret}
        with subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL) as process:
            try:
                wait_for(lambda: admin(f"{host}:{port}", "NODE"), "outsider", 30)
                yield f"{host}:{port}"
            finally:
                process.terminate()

    def rotate_certificates(self):
        """The authority changes in three steps. At the end no one trusts the old one, the audit's clients included."""
        authority, certificate, key = audit_tls.issue(name := f"authority{self.rng.getrandbits(32)}")
        trusted, everyone = audit_tls.path_of("CA"), self.nodes.addresses + self.nodes.gateways
        audit_tls.replace(trusted, trusted.read_text() + authority)
        time.sleep(2)
        audit_tls.replace(audit_tls.path_of("CERT"), certificate)
        audit_tls.replace(audit_tls.path_of("KEY"), key)
        self.kill()

        def issuer(address):
            with contextlib.closing(Link(address, 5)) as link:
                return link.socket.getpeercert()["issuer"][0][0][1]

        wait_for(lambda: {issuer(address) for address in everyone} == {name}, "new certificates", 5)
        say("  the old authority goes")
        audit_tls.replace(trusted, authority)
        time.sleep(1)
        self.status = self.nodes.settle()
        self.kill_rack()
