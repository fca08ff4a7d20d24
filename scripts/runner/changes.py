"""The tests of the folders that a change touches. They are a quick guess, and CI runs all the others."""

import re
import subprocess
from collections.abc import Iterable
from pathlib import PurePath

from . import ROOT

CORE = "seeds stories broken_rules"
# For each folder: how the names of its simulators begin, and how those of its files of real processes begin.
# The deepest folder that is listed counts. The unit tests of a folder's layer run too.
FOLDERS = {
    "src/base": (CORE, "node_process upgrade"),
    "src/check": ("", "asynchronous_peer observe"),
    "src/cli": ("", "administration local_cluster names"),
    "src/client": ("", "bench tool_"),
    "src/cluster": (CORE, "administration healing placement recovery sealed_folders zones"),
    "src/commands": ("fuzz", "blocking collections command_ differential notifications scripts"),
    "src/drill": ("", "asynchronous_peer observe"),
    "src/gateway": ("gateway_seeds request_seeds", "gateway"),
    "src/keyspace": ("fuzz standby_rules", "collections differential eviction huge_keys scripts"),
    "src/memory": ("", "full_node memory_"),
    "src/messaging": ("message_seeds", "hub message_ publish"),
    "src/net": ("", "certificate connections io_threads storms"),
    "src/node": ("", "connections info live_changes main_job node_"),
    "src/node/clients": ("request_seeds", "blocking connections holding once refusals unconfirmed"),
    "src/node/http": ("", "http_port monitoring status_page"),
    "src/node/messages": ("", "dropped_messages hub message_ publish"),
    "src/node/reads": ("", "all_keys moved_scans replica_reads"),
    "src/node/standby": ("standby_rules", "standby unpair"),
    "src/os": ("", "hostile_machine node_process"),
    "src/overload": ("", "gateway_overload overload shed_"),
    "src/rdb": ("fuzz", "payloads"),
    "src/replication": (CORE, "catch_up eligible_copies loggers lone_copy"),
    "src/resp": ("fuzz", "connections differential"),
    "src/serving": (CORE, "holding refusals unconfirmed"),
    "src/sessions": ("gateway_seeds", "gateway_late_writes once"),
    "src/storage": (CORE, "damage disks full_disks older_folders released_files"),
    "src/tools": ("", "administration local_cluster tool_"),
    "src/tools/backup": ("", "backup restore_"),
    "src/tools/bench": ("", "bench"),
    "src/tools/migrate": ("", "cut_over migrate"),
    "src/tools/standby": ("", "standby_tools unpair"),
    "tests/fuzz": ("fuzz", ""),
    "tests/sim": (CORE, ""),
    "tests/sim/gateway": ("gateway_seeds request_seeds", ""),
    "tests/sim/messages": ("message_seeds", ""),
    "tests/sim/requests": ("request_seeds", ""),
    "tests/sim/standby": ("standby_rules", ""),
    "bench": ("", "bench main_job"),
    "docs": ("", "command_reference operations_manual"),
    "monitoring": ("", "monitoring"),
    "packaging": ("", "package"),
    "scripts": ("", "runner"),
}


def changed_files(base: str) -> list[str]:
    """Since this branch left `base`, whether committed or not."""
    commands = (["diff", "--name-only", "--merge-base", base], ["ls-files", "--others", "--exclude-standard"])
    outputs = (subprocess.check_output(["git", *each], cwd=ROOT, text=True) for each in commands)
    return [line for output in outputs for line in output.splitlines()]


def patterns_for(path: PurePath) -> Iterable[str]:
    if folder := next((str(each) for each in path.parents if str(each) in FOLDERS), None):
        simulators, files = FOLDERS[folder]
        yield from (f"^unit:{start}" for start in simulators.split())
        yield from (rf"^cluster:tests/\w+/test_{start}" for start in files.split())
    if layer := re.match(r"(?:src|tests/unit)/(\w+)/", str(path)):
        yield f"^unit:{layer[1]}$"
    if path.parts[0] == "tests" and path.suffix == ".py":
        importing = re.compile(rf"^(from|import) {re.escape(path.stem)}\b", re.MULTILINE)
        users = (
            file for file in (ROOT / path.parent).glob("test_*.py") if importing.search(file.read_text())
        )
        yield from (f"^cluster:{path.parent}/{file.stem}.py" for file in (path, *users))


def pattern_for(files: Iterable[str]) -> str:
    """It is empty if no test belongs to these files."""
    return "|".join(sorted({pattern for file in files for pattern in patterns_for(PurePath(file))}))
