"""A tool that runs for long outlasts its password and its cluster's authority."""

import os
import ssl

from harness import wait_until
from moments import Following
from test_certificates import issue
from test_lasting_rights import READS_THE_FEED
from test_live_changes import secured, write  # noqa: F401


def hand_over(cluster):
    old = cluster.primary()
    assert old.terminate() == 0
    cluster.wait_for_heir(0, old)


def test_a_following_backup_takes_up_a_new_password(make_cluster, folder):
    cluster = make_cluster(shards=1)
    file, old, new = (
        write(folder / name, text) for name, text in [("file", "a"), ("old", "a"), ("new", "b")]
    )
    cluster.run("user", cluster.address, "backup", READS_THE_FEED, "--add-password-file", old)
    with Following(cluster, folder / "backup", "--user", "backup", "--password-file", file) as backup:
        backup.wait_saved()
        cluster.run("user", cluster.address, "backup", "--add-password-file", new)
        write(file, "b\r\n")
        cluster.run("user", cluster.address, "backup", "--remove-password-file", old)
        hand_over(cluster)
        backup.wait_saved()


def test_a_tool_keeps_its_password_while_the_file_is_unusable(make_cluster, folder):
    cluster, file = make_cluster(shards=1), write(folder / "file", "a")
    cluster.run("user", cluster.address, "backup", READS_THE_FEED, "--add-password-file", file)
    os.mkfifo(pipe := folder / "pipe")
    login = "--user", "backup", "--password-file"
    with (
        Following(cluster, folder / "first", *login, file) as emptied,
        Following(cluster, folder / "second", *login, pipe, name="piped") as piped,
    ):
        pipe.write_text("a")
        emptied.wait_saved()
        piped.wait_saved()
        write(file, "")
        hand_over(cluster)
        emptied.wait_saved()
        piped.wait_saved()


def test_a_following_backup_takes_up_a_new_authority(secured, folder):  # noqa: F811
    cluster = secured

    def loads():
        return [node.log().count("Loaded the changed TLS files") for node in cluster.nodes]

    def put_in_force(files):
        before = loads()
        for name, text in files.items():
            write(folder / name, text)
        wait_until(lambda: all(now > then for now, then in zip(loads(), before)))

    issue(folder, "next-root", authority=True)
    issue(folder, "next", "next-root")
    old, new = (folder / "root.pem").read_text(), (folder / "next-root.pem").read_text()
    cluster.tls = ssl.create_default_context(cadata=old + new)
    with Following(cluster, folder / "backup") as backup:
        backup.wait_saved()
        put_in_force({"authorities.pem": old + new})
        put_in_force({f"node.{kind}": (folder / f"next.{kind}").read_text() for kind in ("key", "pem")})
        put_in_force({"authorities.pem": new})
        hand_over(cluster)
        backup.wait_saved()
