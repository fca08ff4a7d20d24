"""The commands of docs/operations.md, run as they stand on three made-up machines in namespaces of their own."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import QUORATE

ROOT = Path(__file__).parents[2]
MANUAL = (ROOT / "docs" / "operations.md").read_text()

# Stand-ins for what the manual expects of a machine. $machine says which one a command runs on.
PRELUDE = r"""
set -eu
ip link set lo up
for n in 1 2 3; do echo "127.0.0.1$n m$n.example"; mkdir etc-$n; done > hosts
echo "127.0.0.1 localhost" >> hosts
mount --bind hosts /etc/hosts
mount -t tmpfs rings /dev/shm
trap 'tail -n 5 node-*.log' EXIT
quorate() { "$QUORATE" "$@" <<< yes || exit; }
sudo() { "$@"; }
apt() { :; }
journalctl() { :; }
install() { cp "${@:5:$#-5}" "${!#}"; }
start() {
  "$QUORATE" node --config etc-$machine/node.conf --port $1 --dir data-$machine-$1 --host m$machine \
    --bind 127.0.0.1$machine >> node-$machine-$1.log 2>&1 &
  echo $! > pid-$machine-$1
  until (: > /dev/tcp/127.0.0.1$machine/$1) 2> /dev/null; do kill -0 $!; sleep 0.02; done
}
stop() { kill -$2 $(< pid-$machine-$1); wait $(< pid-$machine-$1); }
systemctl() {
  case $1 in
    enable | start) for unit in "$@"; do [[ $unit != quorate@* ]] || start ${unit#*@}; done ;;
    restart)
      for unit in "${@:2}"; do kill $(< pid-$machine-${unit#*@}); done
      for unit in "${@:2}"; do wait $(< pid-$machine-${unit#*@}); start ${unit#*@}; done ;;
    kill) for port in 7000 7001 7002; do stop $port INT; done ;;
  esac
}
"""


def blocks(title):
    section = MANUAL.split(f"\n## {title}\n")[1].split("\n## ")[0]
    return re.findall(r"^```\w*\n(.*?)^```", section, re.MULTILINE | re.DOTALL)


def on(machines, commands):
    """The manual writes each step for m1."""
    script = ""
    for n in machines:
        local = commands.replace("/etc/quorate", f"etc-{n}").replace("rack r1", f"rack r{n}")
        script += f"machine={n}\n" + re.sub(r"(?<!join )m1\.example", f"m{n}.example", local) + "\n"
    return script


@pytest.mark.usefixtures("with_mount")
def test_a_cluster_is_deployed_restarted_and_stopped_as_the_manual_says(folder):
    secrets, install, config, start, create = blocks("Deploy")
    stop_all, start_all = blocks("Stop and start the whole cluster")[0].splitlines()
    script = [
        PRELUDE,
        secrets,
        on("123", f"{install}cat > /etc/quorate/node.conf << END\n{config}END\n{start}"),
        create,
        on("1", blocks("Restart or upgrade")[0]),
        blocks("Take a machine or rack out for a while")[0],
        "quorate wait m1.example:7000",
        blocks("Back up")[0].replace("/backups/", "").replace("NEW", "m2.example"),
        on("123", stop_all),
        on("123", start_all),
        "quorate wait m3.example:7002",
    ]
    private = "unshare --map-root-user --mount --net --pid --fork --kill-child --mount-proc bash -c".split()
    done = subprocess.run(
        [*private, "\n".join(script)],
        cwd=folder,
        env=os.environ | {"QUORATE": QUORATE},
        capture_output=True,
        text=True,
        timeout=300,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert "tls all" in config and done.stdout.count("is ready") == 5


def test_the_installed_manual_has_no_dead_links(folder):
    subprocess.run([ROOT / "packaging" / "install", QUORATE, folder], check=True)
    pages = [page for page in (folder / "share/doc/quorate").rglob("*.md") if "journal" not in page.parts]
    links = [(page, link) for page in pages for link in re.findall(r"\]\(([^):\s]+)\)", page.read_text())]

    def leads_somewhere(page, link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not anchor or not target.is_file():
            return target.exists()
        titles = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
        return anchor in (re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)

    assert len(links) > 50
    dead = [f"{page.name}: {link}" for page, link in links if not leads_somewhere(page, link)]
    assert not dead, "\n".join(dead)
