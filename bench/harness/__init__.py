"""Real clusters for tests and benchmarks. The tests' fixtures are in tests/conftest.py."""

from .bench import Bench, BenchRun
from .cluster import PATIENT, Cluster, Node
from .connection import Connection, Error, key_in, key_slot
from .gateway import Gateway
from .peers import Peer, form_cluster
from .ports import Ports
from .program import QUORATE, quorate, wait_until

__all__ = [
    "PATIENT",
    "QUORATE",
    "Bench",
    "BenchRun",
    "Cluster",
    "Connection",
    "Error",
    "Gateway",
    "Node",
    "Peer",
    "Ports",
    "form_cluster",
    "key_in",
    "key_slot",
    "quorate",
    "wait_until",
]
