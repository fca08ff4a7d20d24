"""What the reproductions of a wrong or unchecked clock share."""

from pathlib import Path


def reboot(fleet, ports):
    """Cuts those nodes' power, and makes the time that they noted look like that of another boot."""
    fleet.kill(ports, power=True)
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    for port in ports:
        noted = fleet.root / f"{port}/time"
        noted.write_text(noted.read_text().replace(boot, "0" * len(boot)))
