"""Starting and breaking this machine's nodes."""

import contextlib
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import QUORATE
from harness.node import node_command, remove_rings
from harness.process import Process, signal_at_once

from .plan import Node, Plan, sleep_until

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT, "term": signal.SIGTERM}


def folder_of(plan: Plan, node: Node) -> Path:
    return plan.data / f"{node.host}-{node.port}"


def running(plan: Plan) -> dict[Node, int]:
    """The process of each of this machine's nodes that runs."""
    by_folder = {str(folder_of(plan, node)): node for node in plan.own_nodes}
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            helper = (process / "comm").read_text() == "quorate-heap\n"  # It shares its node's command line.
            if words[1:3] == ["node", "--dir"] and words[3] in by_folder and not helper:
                found[by_folder[words[3]]] = int(process.name)
    return found


def start(plan: Plan, settings: list[str], at: float) -> None:
    already = running(plan)
    missing = [node for node in plan.own_nodes if node not in already]
    sleep_until(at)
    if missing:
        plan.record("fault", {"at": at or time.time(), "what": "start"})
    for node in missing:
        bind = node.host if node.host.startswith("127.") else "0.0.0.0"
        given = {"dir": folder_of(plan, node), "port": node.port, "bind": bind, "announce": node.host}
        given |= {"host": node.host, "rack": node.rack.rpartition("/")[2]}
        given |= {"zone": node.zone} if node.zone else {}
        command = node_command(given, (seed for seed in plan.seeds if seed != node.address))
        command += [f"--{setting}" for setting in settings]
        # Not a session each: Linux shares the CPU by session, which would starve a generator beside them.
        Process(Path(f"{folder_of(plan, node)}.log")).spawn(command, process_group=0)
    time.sleep(0.5 if missing else 0)
    for node in set(missing) - set(running(plan)):
        raise SystemExit(f"{node.address} stopped at once; see {folder_of(plan, node)}.log")
    print(f"started {len(missing)} nodes; {len(already)} were running")


def create(plan: Plan, spares: int) -> None:
    began = time.time()

    def await_listener(node: Node) -> None:
        while True:
            with contextlib.suppress(OSError), socket.create_connection((node.host, node.port), timeout=2):
                return
            if time.time() > began + 30:
                raise SystemExit(f"{node.address} does not answer; see its log")
            time.sleep(0.05)

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(await_listener, plan.nodes))
    listening = time.time()
    shards = (len(plan.nodes) - spares) // 3
    subprocess.run(
        [QUORATE, "create", f"--shards={shards}", *(node.address for node in plan.nodes)], check=True
    )
    print(
        f"all nodes listened after {listening - began:.1f} s, and served {time.time() - listening:.1f} s later"
    )


def stop(plan: Plan, wipe: bool) -> None:
    handles = [os.pidfd_open(pid) for pid in running(plan).values()]
    for handle in handles:
        signal.pidfd_send_signal(handle, signal.SIGKILL if wipe else signal.SIGINT)
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(handle, signal.SIGCONT)
    for handle in handles:
        waiter = select.poll()
        waiter.register(handle)
        waiter.poll()
    if wipe:
        for node in plan.own_nodes:
            remove_rings(folder_of(plan, node))
            shutil.rmtree(folder_of(plan, node), ignore_errors=True)
            Path(f"{folder_of(plan, node)}.log").unlink(missing_ok=True)
    print(f"stopped {len(handles)} nodes")


def lose_memory(plan: Plan) -> None:
    """Takes the rings and cached files of nodes that were killed, as a power cut does."""
    for node in plan.own_nodes:
        remove_rings(folder_of(plan, node))
        for path in filter(Path.is_file, folder_of(plan, node).iterdir()):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def victims(plan: Plan, target: str, seed: float) -> list[Node]:
    """Every machine makes the same choice, as long as the cluster does not change while they make it."""
    kind, _, value = target.partition("=")
    if kind == "all":
        return plan.nodes
    if kind in ("zone", "rack", "host"):
        return [node for node in plan.nodes if getattr(node, kind) in value.split(",")]
    if kind == "machines":
        hosts = random.Random(seed).sample(list(plan.servers), int(value))
        return [node for node in plan.nodes if node.host in hosts]
    if kind not in ("primaries", "shard"):
        raise SystemExit(f"unknown target {target}; see --help")
    if not plan.own_nodes and not plan.leads:
        return []
    status = plan.status()
    shards = status["shards"]
    shards = random.Random(seed).sample(shards, int(value)) if kind == "primaries" else [shards[int(value)]]
    primaries = {shard["primary"] for shard in shards}
    addresses = {node["address"] for node in status["nodes"] if node["id"] in primaries}
    return [node for node in plan.nodes if node.address in addresses]


def fault(plan: Plan, action: str, target: str, at: float, seconds: float) -> None:
    """The action `mark` only notes the time, for a fault that is made by other means."""
    chosen = victims(plan, target, at)
    pids = [pid for node, pid in running(plan).items() if node in chosen]
    before = plan.status() if plan.leads and action in ("kill", "pause", "mark") else None
    sleep_until(at)
    began = at or time.time()
    if action != "mark":
        signal_at_once(pids, SIGNALS[action])
    if plan.leads:
        addresses = [node.address for node in chosen]
        plan.record(
            "fault", {"at": began, "what": f"{action} {target}", "nodes": addresses, "before": before}
        )
    if action == "pause" and seconds:
        time.sleep(seconds)
        signal_at_once(pids, signal.SIGCONT)
        if plan.leads:
            plan.record("fault", {"at": began + seconds, "what": "resume"})
    print(f"{action}: {len(pids)} nodes here, of {len(chosen)}")
