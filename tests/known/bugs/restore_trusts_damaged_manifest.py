"""One bit of a backup's manifest is flipped, in a slot number. `quorate restore` leaves those slots' keys out, and exits with 0."""

import tempfile

from kit import CONTROL, C, ask, cluster, end, tool

with (
    tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    cluster(replicas=0, settings=[f"ring-folder={rings}"]) as (root, nodes),
):
    for i in range(3000):
        assert ask(9000, "SET", f"trip:{i}", i) == "OK"
    assert tool("backup", "127.0.0.1:9000", root / "backup")[0] == 0
    manifest = root / "backup" / "manifest.json"
    if not CONTROL:
        data = bytearray(manifest.read_bytes())
        data[data.index(b"0-5460") + 2] ^= 1  # 0-4460
        manifest.write_bytes(data)
    with cluster(replicas=0, port=9100, settings=[f"ring-folder={rings}"]) as (_, targets):
        code, said = tool("restore", "127.0.0.1:9100", root / "backup")
        print(said)
        keys = sum(C(n["port"])("DBSIZE") for n in targets)
        end(keys == (3000 if code == 0 else 0), f"restore exited with {code}, and loaded {keys} of 3000 keys")
