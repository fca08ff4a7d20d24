"""docs/commands.md is made from a running node's command table. QUORATE_REWRITE=1 brings it up to date."""

import os
from pathlib import Path

PAGE = Path(__file__).parents[2] / "docs" / "commands.md"
HEAD = """# Commands

Every command that a node knows. [Compatibility](compatibility.md) lists how they differ from Redis's. The
last column gives the [ACL categories](security.md) of each. This page is made from the command table by
`QUORATE_REWRITE=1 python3 -m pytest tests/compat/test_command_reference.py`.
"""
TITLES = {
    "string": "Strings",
    "bitmap": "Bitmaps",
    "hyperloglog": "HyperLogLog",
    "generic": "Keys",
    "hash": "Hashes",
    "list": "Lists",
    "set": "Sets",
    "sorted-set": "Sorted sets",
    "geo": "Geo",
    "stream": "Streams",
    "transactions": "Transactions and retries",
    "scripting": "Scripts and functions",
    "pubsub": "Publish and subscribe",
    "connection": "Connections",
    "server": "Server",
    "cluster": "Cluster",
}


def rows(connection, docs):
    for name, about in docs.items():
        if "subcommands" in about:
            yield from rows(connection, about["subcommands"])
        elif not name.endswith("|help"):
            usage = " ".join(
                [name.upper().replace("|", " "), *(a["name"] for a in about.get("arguments", []))]
            )
            categories = " ".join(connection.call("COMMAND", "INFO", name)[0][6]).replace("@", "")
            cells = [f"`{usage}`", about["summary"], categories]
            yield about["group"], "| " + " | ".join(cell.replace("|", "\\|") for cell in cells) + " |\n"


def test_the_command_reference_matches_the_table(make_cluster):
    node = make_cluster(shards=0, start=False).add_node()
    with node.connect() as connection:
        connection.call("HELLO", 3)
        table = list(rows(connection, connection.call("COMMAND", "DOCS")))
    page = HEAD
    for group, title in TITLES.items():
        if lines := [line for its_group, line in table if its_group == group]:
            page += (
                f"\n## {title}\n\n| Command | What it does | Categories |\n| --- | --- | --- |\n"
                + "".join(lines)
            )
    if os.environ.get("QUORATE_REWRITE"):
        PAGE.write_text(page)
    assert PAGE.read_text() == page, __doc__
