"""A short run with TLS in which users, the secret and the authority change, and proof that its judges can fail."""

import os
import random
from unittest import mock

import audit_tls
from audit_access_faults import AccessFaults, check_rights
from audit_judge import check_lease_order
from audit_load import Op
from audit_nodes import Nodes
from audit_observer import check_outages
from audit_rounds import Rounds
from audit_wire import Failure


@mock.patch.dict(os.environ, QUORATE_PASSWORD="audit")
def test_promises_hold_while_users_and_secrets_change(folder, ports):
    port = ports.take(10)
    audit_tls.turn_on(folder / "tls")
    with Nodes(folder / "audit", port + 4, 1, 1, gateways=1) as nodes:
        options = {"gateways": nodes.gateways, "tags": 3, "pause": 0.1, "ballast": 10}
        rounds = Rounds(nodes.addresses, folder, port, **options)
        faults = AccessFaults(nodes, rounds.begin(), random.Random(1))
        for episode in ["rotate_secret", "rotate_certificates"]:
            faults.play(episode)
        rounds.end()
        assert not rounds.findings[:10]


def test_wrong_rights_are_noticed():
    denied, moved = Failure("NOPERM"), Failure("MOVED 1 a:1")
    assert not list(check_rights("n", ["OK", None, "OK", denied, denied]))
    assert not list(check_rights("n", ["OK", moved, moved, denied, moved]))
    assert list(check_rights("n", ["OK", None, denied, denied, denied]))
    assert list(check_rights("n", ["OK", None, "OK", denied, "1"]))


def test_an_expired_key_that_returns_is_noticed():
    def lease(token, start, holder=None):
        return Op("t", "lease", token, start, start + 1, "ok", reply=holder)

    assert not list(check_lease_order([lease("a", 0), lease("b", 2), lease("c", 2.5, "a")]))
    assert list(check_lease_order([lease("a", 0), lease("b", 2), lease("c", 4, "a")]))


def test_only_a_blackout_excuses_a_long_outage():
    assert not list(check_outages([(0, 9, "t"), (20, 30, "t")], [21, 41], 10))
    assert list(check_outages([(20, 30, "t")], [21], 10))
    assert list(check_outages([(0, 11, "t")], [21], 10))
