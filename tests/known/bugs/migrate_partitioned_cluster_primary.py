"""A primary of a Valkey Cluster is cut off from its cluster during `migrate --follow`, while the tool still reaches every node.

The cluster is the target: 1,000 keys are written to Quorate, the cut-over comes 10 s after the cut, and a replica then takes over.
With SIDE=source the cluster is the source: the replica takes over, gets the 1,000 keys, and the cut-over comes 1 s later.
The cut-over must fail, or the target must have every key. It needs nft, and Valkey from VALKEY_BIN. With --control nothing is cut.
"""

import contextlib
import os
import signal
import subprocess
import tempfile
import time

from kit import CONTROL, QUORATE, C, cluster, end, owner, until

BIN, SIDE = os.environ["VALKEY_BIN"], os.environ.get("SIDE", "target")
HOSTS = [f"127.0.0.{i}" for i in range(11, 17)]


def at(host):
    return C(8000, 3, host)


def primary():
    return next(r[2][0] for r in at(HOSTS[1])("CLUSTER", "SLOTS") if r[0] == 0)


WRITES = [("SET", f"{{b}}hold:{i}", i) for i in range(1000)]  # In slot 3300, of the first primary.

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(shards=1, settings=[f"ring-folder={rings}"]) as (root, nodes),
    contextlib.ExitStack() as stack,
):
    for host in HOSTS:
        (root / host).mkdir()
        stack.callback(
            subprocess.Popen(
                [
                    f"{BIN}/valkey-server",
                    "--port",
                    "8000",
                    "--bind",
                    host,
                    "--bind-source-addr",
                    host,
                    "--save",
                    "",
                    "--cluster-enabled",
                    "yes",
                    "--repl-diskless-sync-delay",
                    "0",
                ],
                cwd=root / host,
                stdout=subprocess.DEVNULL,
            ).kill
        )
    assert until(lambda: all(at(h)("PING") for h in HOSTS), 5)
    subprocess.run(
        [
            f"{BIN}/valkey-cli",
            "--cluster",
            "create",
            *(f"{h}:8000" for h in HOSTS),
            "--cluster-replicas",
            "1",
            "--cluster-yes",
        ],
        check=True,
        capture_output=True,
    )
    assert until(
        lambda: all(
            "cluster_state:ok" in at(h)("CLUSTER", "INFO") and "link_status:down" not in at(h)("INFO")
            for h in HOSTS
        ),
        20,
    )
    assert (
        primary() == HOSTS[0]
        and at(HOSTS[0]).pipeline([("SET", "{b}", 1), ("DEL", "{b}"), ("WAIT", 1, 2000)])[2] == 1
    )
    sides = [f"{HOSTS[1]}:8000", "127.0.0.1:9000"][:: 1 if SIDE == "source" else -1]
    migrate = subprocess.Popen(
        [QUORATE, "migrate", "--from", sides[0], "--to", sides[1], "--follow"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    stack.callback(migrate.kill)
    assert any(line.startswith("Ready") for line in migrate.stdout)
    if not CONTROL:
        others = "{{{}}}".format(",".join(HOSTS[1:]))
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input="table inet cut { chain in { type filter hook input priority 0;\n"
            f"ip saddr {HOSTS[0]} ip daddr {others} drop\nip daddr {HOSTS[0]} ip saddr {others} drop\n}}\n}}",
        )

    def failed_over():
        return CONTROL or until(
            lambda: primary() != HOSTS[0] and "state:ok" in at(primary())("CLUSTER", "INFO"), 40
        )

    quorate = C(owner(nodes, "k")[0]["port"])
    assert SIDE == "target" or failed_over()
    assert (at(primary()) if SIDE == "source" else quorate).pipeline(WRITES) == ["OK"] * 1000
    time.sleep(10 if SIDE == "target" else 1)
    migrate.send_signal(signal.SIGINT)
    print(*migrate.communicate(timeout=140)[0].splitlines()[-3:], sep="\n")
    assert failed_over()
    keys = (quorate if SIDE == "source" else at(primary()))("DBSIZE")
    end(
        migrate.returncode != 0 or keys == 1000,
        f"migrate exited with {migrate.returncode}. The target has {keys} of 1000 keys",
    )
