"""The runner behind `make test`, which puts the builds and all suites in one queue. docs/dev/testing.md describes it."""

from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
