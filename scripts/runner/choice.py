"""Which tests of the chosen suites run, and how often."""

import re
import zlib
from collections.abc import Collection
from dataclasses import dataclass


@dataclass(frozen=True)
class Choice:
    """A test's name is its suite, a colon, and the name that pytest or ctest gives it."""

    patterns: tuple[str, ...] = ()  # Each must match.
    names: Collection[str] | None = None  # A suite's name stands for all of its tests.
    one_in: int = 1
    repeats: int = 1

    def has(self, name: str) -> bool:
        named = self.names is None or name in self.names or name.partition(":")[0] in self.names
        matches = all(re.search(pattern, name) for pattern in self.patterns)
        return named and matches and zlib.crc32(name.encode()) % self.one_in == 0
