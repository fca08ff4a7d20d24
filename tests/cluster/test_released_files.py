"""Folders, rings and backups that earlier releases wrote open whole. record_release.py made them."""

import json
import os
import shutil
import tarfile
import tempfile
from pathlib import Path

import pytest
from harness import wait_until
from test_sealed_folders import assert_refused

FIXTURES = Path(__file__).parents[1] / "fixtures"
RING_PATH_BYTES = 4096

RELEASES = ["56c292e", "1ca9f06", "119f35b", "2a5bf06c", "37006988"]
SEALED = RELEASES[3:]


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


def accept_copied_folders(cluster):
    """Their seals show that they were unpacked, so the operator must say that no later ones exist."""
    assert_refused(cluster.nodes, ["a", "b"], "copied, moved or put back")
    cluster.run("recover", cluster.address, "--yes")


def move_ring(ring, old_folder, new_folder, rings):
    """A ring begins with its folder's path, and then perhaps a zero byte and its node's id."""
    contents = ring.read_bytes()
    path, zero, node = contents[:RING_PATH_BYTES].rstrip(b"\0").partition(b"\0")
    if path == os.fsencode(old_folder):
        owner = (os.fsencode(new_folder) + zero + node).ljust(RING_PATH_BYTES, b"\0")
        (rings / ring.name).write_bytes(owner + contents[RING_PATH_BYTES:])


@pytest.mark.parametrize("release", RELEASES)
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

    for start in range(2):
        cluster.start()
        if release in SEALED and start == 0:
            accept_copied_folders(cluster)
        cluster.wait_healthy()
        check_answers(cluster, saved)
        highest = cluster.nodes[0].admin("NODE")["protocol_level"]
        assert [node.id for node in cluster.nodes] == [old["id"] for old in recorded]
        assert {node["id"] for node in cluster.status()["nodes"]} == {old["id"] for old in recorded}
        wait_until(lambda top=highest: cluster.status()["protocol_level"] == top, "the level to rise")
        assert not any("damaged" in node.log() for node in cluster.nodes)
        cluster.kill()


@pytest.mark.parametrize(
    ("release", "name"), [*((each, "backup") for each in RELEASES), *((each, "following") for each in SEALED)]
)
def test_a_backup_is_restored_whole(make_cluster, folder, release, name):
    saved = unpack(release, name, folder)
    cluster = make_cluster(shards=1)
    cluster.run("restore", cluster.address, saved / "backup")
    check_answers(cluster, saved)
