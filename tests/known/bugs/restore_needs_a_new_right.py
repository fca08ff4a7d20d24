"""The manual's operator, with the rights to backups left in, backs up and restores. The control also grants TIME."""

from kit import CONTROL, ask, cluster, end, tool

A = "127.0.0.1:9000"
with cluster(shards=1) as (root, nodes):
    (root / "password").write_text("p" * 32)
    ask(9000, "SET", "k", 1)
    rules = "on +@admin +@connection +cluster +info +quorate" + " +time" * CONTROL
    assert tool("user", A, "operator", rules, "--add-password-file", root / "password")[0] == 0
    login = "--user", "operator", "--password-file", root / "password"
    assert tool("backup", A, root / "b", *login)[0] == 0
    code, said = tool("restore", A, root / "b", "--replace", "--yes", *login)
    end(code == 0, f"restore exits with {code}: {said.splitlines()[-1]}")
