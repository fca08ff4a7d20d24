"""A gateway in front of a cluster that a migration holds."""

import subprocess

from harness import QUORATE, wait_until


def test_a_key_that_a_migration_holds_is_refused_long_before_the_hold_time(make_cluster):
    source, target = make_cluster(1, 0), make_cluster(1, 0)
    gateway = target.add_gateway(hold_time=60, doubt_time=60)
    command = [QUORATE, "migrate", "--from", source.address, "--to", target.address, "--follow"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as migration:
        try:
            wait_until(lambda: "migration" in str(target.primary().call("GET", "fare")), "the hold")
            with gateway.connect(45) as client:
                assert "A migration has not ended" in client.call("SET", "fare", 1)
        finally:
            migration.kill()
