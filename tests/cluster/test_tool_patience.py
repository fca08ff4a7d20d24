"""Tools wait for what will pass, and fail at once on what will not."""

import json
import socket
import subprocess

from harness import QUORATE, quorate


def test_create_waits_for_a_node_that_is_still_starting(make_cluster):
    cluster = make_cluster(shards=1, start=False)
    cluster.start(cluster.nodes[:2])
    command = [QUORATE, "create", *(node.address for node in cluster.nodes)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as create:
        notice = create.stderr.readline()
        assert "Waiting for a node to start" in notice and cluster.nodes[2].address in notice
        cluster.nodes[2].start()
        assert create.wait(60) == 0
    assert cluster.call("SET", "k", 1) == "OK"


def test_a_missing_right_is_not_retried(make_cluster, folder):
    (folder / "acl").write_text("user reader on >secret ~* +@all -quorate|export\n")
    (folder / "password").write_text("secret\n")
    cluster = make_cluster(shards=1, acl_file=folder / "acl", env={"QUORATE_PASSWORD": "default-secret"})
    login = ["--user", "reader", "--password-file", folder / "password"]
    done = quorate("backup", cluster.address, folder / "backup", *login, check=False)
    assert done.returncode == 1 and "NOPERM" in done.stderr
    assert int(cluster.primary().info("errorstats")["errorstat_NOPERM"].split("=")[1]) <= 4


def run_against(answers, command):
    """Runs the command against a stand-in for a node, which gives these answers in turn."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        words = [QUORATE, command, f"127.0.0.1:{server.getsockname()[1]}"]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as tool, server.accept()[0] as node:
            for answer in map(json.dumps, answers):
                assert b"QUORATE" in node.recv(1000)
                node.sendall(f"${len(answer)}\r\n{answer}\r\n".encode())
            error = tool.stderr.read()
    return tool.returncode, error


def test_an_answer_of_another_release_is_explained():
    status, error = run_against([{}], "status")
    assert status == 1 and "another release" in error and "json.exception" not in error


def test_drain_takes_the_answer_of_the_last_release():
    assert run_against([{"self": "a"}, {"nodes": ["a"], "remaining": [], "done": True}], "drain") == (0, "")
