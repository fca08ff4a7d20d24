"""What this machine and its nodes use, and the round trip from here to the servers."""

import base64
import contextlib
import itertools
import os
import random
import re
import socket
import statistics
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .nodes import running
from .plan import Node, Plan, sleep_until

Counters = dict[str, float]


def waits(node: Node, password: str) -> Counters:
    """Over a time, the seconds that replies waited divided by their number is the mean wait for the replicas."""
    login = {"Authorization": f"Basic {base64.b64encode(f'default:{password}'.encode()).decode()}"}
    request = urllib.request.Request(f"http://{node.address}/metrics", headers=login if password else {})
    with urllib.request.urlopen(request, timeout=1) as page:
        figures = dict(re.findall(r"^quorate_(\w+) (\S+)$", page.read().decode(), re.MULTILINE))
    return {
        "replies/s": float(figures["confirmation_wait_seconds_count"]),
        "s/s that replies waited": float(figures["confirmation_wait_seconds_sum"]),
        "s/s that commands ran": float(figures["command_duration_seconds_sum"]),
        "rounds/s": float(figures["replication_rounds_total"]),
    }


def sync_time(folder: Path) -> Counters:
    times = []
    with tempfile.TemporaryFile(dir=folder) as file:
        for _ in range(11):
            began = time.perf_counter()
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())
            times.append((time.perf_counter() - began) * 1000)
    return {"sync p50 ms": statistics.median(times)}


def node_counters(node: Node, pid: int) -> Counters:
    password = os.environ.get("QUORATE_PASSWORD", "")
    login = f"*2\r\n$4\r\nAUTH\r\n${len(password.encode())}\r\n{password}\r\n" if password else ""
    with socket.create_connection((node.host, node.port), timeout=1) as connection:
        connection.sendall(f"{login}INFO stats clients\r\nQUIT\r\n".encode())
        info = dict(re.findall(r"(\w+):(\d+)\r", connection.makefile(newline="").read()))
    found = {"time": time.time(), "CPU %": 0.0, "bus CPU %": 0.0, "clients": float(info["connected_clients"])}
    found |= waits(node, password)
    found["bus KB/s out"] = int(info["bus_bytes_sent"]) / 1000
    found["bus KB/s in"] = int(info["bus_bytes_received"]) / 1000
    for thread in Path(f"/proc/{pid}/task").iterdir():
        hundredths = int((thread / "schedstat").read_text().split()[0]) / 1e7
        found["CPU %"] += hundredths
        found["bus CPU %"] += hundredths if (thread / "comm").read_text() == "bus\n" else 0
    memory = dict(re.findall(r"(\w+):\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
    return found | {
        "resident MB": int(memory["VmRSS"]) * 1.024e-3,
        "heap MB": int(memory["RssAnon"]) * 1.024e-3,
    }


def machine_counters() -> Counters:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    busiest = max(devices, key=lambda words: (words[0] != "lo:", int(words[2])))
    return {
        "time": time.time(),
        "CPU %": (sum(ticks) - ticks[3] - ticks[4]) / (os.cpu_count() or 1),
        "stolen %": ticks[7] / (os.cpu_count() or 1),
        "k packets/s in": int(busiest[2]) / 1000,
        "k packets/s out": int(busiest[10]) / 1000,
    }


def rates(before: Counters, after: Counters) -> Counters:
    """Counters become rates, and the rest keep their last value."""
    seconds = after["time"] - before["time"]
    return {
        name: (value - before[name]) / seconds if "%" in name or "/s" in name else value
        for name, value in after.items()
        if name != "time"
    }


def watch_node(node: Node, pid: int, seconds: int) -> list[Counters]:
    with contextlib.suppress(OSError, KeyError):  # It is dead or paused.
        samples = [node_counters(node, pid)]
        for _ in range(seconds):
            time.sleep(1)
            samples.append(node_counters(node, pid))
        each = [rates(*pair) for pair in itertools.pairwise(samples)]
        peak = max(max(second["bus KB/s out"], second["bus KB/s in"]) for second in each)
        return [rates(samples[0], samples[-1]) | {"bus KB in its busiest second": peak}]
    return []


def round_trips(plan: Plan, until: float) -> Counters:
    """A node answers PING at once, if only to ask for the password."""
    times = []
    while time.time() < until:
        node = random.choice(plan.nodes)
        with contextlib.suppress(OSError), socket.create_connection((node.host, node.port), 1) as connection:
            for _ in range(5):
                time.sleep(0.02)
                began = time.perf_counter()
                connection.sendall(b"PING\r\n")
                connection.recv(256)
                times.append((time.perf_counter() - began) * 1000)
    if len(times) < 2:
        return {}
    hundredths = statistics.quantiles(times, n=100, method="inclusive")
    return {"PING p50 ms": hundredths[49], "PING p99 ms": hundredths[98]}


def measure(plan: Plan, at: float, seconds: int) -> dict[str, Any]:
    processes = running(plan)
    sleep_until(at)
    began, before = time.time(), machine_counters()
    with ThreadPoolExecutor(len(processes) + 1) as pool:
        watches = [pool.submit(watch_node, node, pid, seconds) for node, pid in processes.items()]
        machine = round_trips(plan, began + seconds) | rates(before, machine_counters())
    record = {
        "at": at or began,
        "seconds": seconds,
        "nodes": [row for watch in watches for row in watch.result()],
        "servers": [machine | sync_time(plan.data)] if plan.own_nodes else [],
        "generators": [machine] if any(map(plan.here, plan.generators)) else [],
    }
    plan.record("usage", record)
    return record
