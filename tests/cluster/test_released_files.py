"""Folders, rings and backups that earlier releases wrote open whole. record_release.py made them."""

import json
import os
import shutil
import tarfile
import tempfile
from pathlib import Path

import pytest

FIXTURES = Path(__file__).parents[1] / "fixtures"
RING_PATH_BYTES = 4096

pytestmark = pytest.mark.parametrize("release", ["56c292e", "1ca9f06", "119f35b"])


@pytest.fixture
def rings():
    """A ring folder for this test alone, since the recorded rings' names are fixed."""
    with tempfile.TemporaryDirectory(prefix="quorate-test-", dir="/dev/shm") as path:
        yield Path(path)


def unpack(release, name, folder):
    with tarfile.open(FIXTURES / release / f"{name}.tar.xz") as tar:
        tar.extractall(folder / name)
    return folder / name


def check_answers(cluster, saved):
    for command, answer in json.loads((saved / "answers.json").read_text()):
        assert cluster.call(*command) == answer, command
    cluster.wait_identical()


def move_ring(ring, old_folder, new_folder, rings):
    """A ring begins with its folder's path, and then perhaps a zero byte and its node's id."""
    contents = ring.read_bytes()
    path, zero, node = contents[:RING_PATH_BYTES].rstrip(b"\0").partition(b"\0")
    if path == os.fsencode(old_folder):
        owner = (os.fsencode(new_folder) + zero + node).ljust(RING_PATH_BYTES, b"\0")
        (rings / ring.name).write_bytes(owner + contents[RING_PATH_BYTES:])


@pytest.mark.parametrize(
    ("name", "with_rings"),
    [
        ("memory-stopped", False),
        ("memory-killed", True),
        ("disk-stopped", False),
        ("disk-killed", True),
        ("disk-killed", False),
    ],
)
def test_folders_open_whole_and_again_once_rewritten(make_cluster, folder, rings, release, name, with_rings):
    saved = unpack(release, name, folder)
    recorded = json.loads((saved / "nodes.json").read_text())
    cluster = make_cluster(shards=2, start=False, ring_folder=rings)
    for node, old in zip(cluster.nodes, recorded, strict=True):
        node.rack = old["rack"]
        shutil.copytree(saved / old["id"], node.dir)
        for ring in (saved / "rings").iterdir() if with_rings else ():
            move_ring(ring, old["dir"], node.dir, rings)

    for _ in range(2):
        cluster.start()
        cluster.wait_healthy()
        check_answers(cluster, saved)
        assert [node.id for node in cluster.nodes] == [old["id"] for old in recorded]
        assert {node["id"] for node in cluster.status()["nodes"]} == {old["id"] for old in recorded}
        assert not any("damaged" in node.log() for node in cluster.nodes)
        cluster.kill()


def test_a_backup_is_restored_whole(make_cluster, folder, release):
    saved = unpack(release, "backup", folder)
    cluster = make_cluster(shards=1)
    cluster.run("restore", cluster.address, saved / "backup")
    check_answers(cluster, saved)
