"""Real clusters for tests. The fixtures that hand them out are in tests/conftest.py."""

from .bench import Bench
from .cluster import Cluster, Node
from .connection import Connection, Error, key_in, key_slot
from .ports import Ports
from .program import QUORATE, quorate, wait_until

__all__ = [
    "QUORATE",
    "Bench",
    "Cluster",
    "Connection",
    "Error",
    "Node",
    "Ports",
    "key_in",
    "key_slot",
    "quorate",
    "wait_until",
]
