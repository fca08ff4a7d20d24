"""A resharding never changes the code that a key's function runs."""

import itertools

import pytest
from harness import wait_until

KEYS = [f"k{n}" for n in range(40)]


def load(node, price, name="fares"):
    code = f"#!lua name={name}\nredis.register_function('price', function() return {price} end)"
    assert node.call("FUNCTION", "LOAD", "REPLACE", code) == name


def prices(gateway):
    with gateway.connect() as client:
        return client.pipeline(("FCALL", "price", 1, key) for key in KEYS)


def refusals(cluster):
    return [problem["text"] for problem in cluster.status()["problems"] if problem["kind"] == "functions"]


@pytest.mark.parametrize("difference", ["code", "deleted at the source", "deleted at the target", "name"])
def test_slots_stay_until_the_libraries_agree(make_cluster, difference):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, target, source = cluster.add_gateway(), cluster.primary(0), cluster.primary(1)
    scripts = [node.call("SCRIPT", "LOAD", f"return {node.port}") for node in (target, source)]
    load(gateway, 100)
    if difference != "code":
        assert (target if "target" in difference else source).call("FUNCTION", "DELETE", "fares") == "OK"
    if difference in ("code", "name"):
        load(source, 200, "fares" if difference == "code" else "rival")
    before = prices(gateway)
    assert len(set(before)) == 2

    target.admin("RESHARD", shards=1, confirm=True, force=True)
    (refusal,) = wait_until(lambda: refusals(cluster), "a refusal")
    assert "the library fares" in refusal and "FUNCTION LOAD REPLACE" in refusal
    assert prices(gateway) == before and cluster.shard(1)["slot_count"] == 8192

    if difference == "name":
        assert source.call("FUNCTION", "DELETE", "rival") == "OK"
    load(gateway, 300)
    cluster.run("reshard", cluster.address, "--shards", 1, "--yes")
    assert set(prices(gateway)) == {300} and target.call("SCRIPT", "EXISTS", *scripts) == [1, 1]
    wait_until(lambda: not refusals(cluster), "the problem to end")


def test_the_tool_names_the_library_and_the_resharding_can_be_taken_back(make_cluster):
    cluster = make_cluster(shards=2, evict_after="1s")
    primaries = [cluster.primary(shard) for shard in range(2)]
    for price, node in enumerate(primaries):
        load(node, price)
    tool = cluster.run("reshard", cluster.address, "--shards", 1, "--yes", check=False)
    assert tool.returncode != 0 and "the library fares" in tool.stderr
    assert [cluster.primary(shard) for shard in range(2)] == primaries
    cluster.run("reshard", cluster.address, "--shards", 2, "--yes")


def test_no_key_goes_back_to_old_code_while_versions_are_loaded_amid_moves(make_cluster):
    cluster = make_cluster(shards=2, replicas=0)
    gateway, target, source = cluster.add_gateway(), cluster.primary(0), cluster.primary(1)
    load(gateway, 0)
    with gateway.connect() as client:  # So that many loads come between an offer and its last frame.
        assert set(client.pipeline(("SET", n, "x" * 5000) for n in range(10_000))) == {"OK"}
    # The tool gives up once libraries have differed for 10 s, as they do here on a slow build. The moves go on.
    target.admin("RESHARD", shards=1, confirm=True)

    def has_ended():
        return target.admin("STATUS")["shards"][0]["slot_count"] == 16384

    for version in itertools.count(1):
        code = f"#!lua name=fares\nredis.register_function('price', function() return {version} end)"
        source.call("FUNCTION", "LOAD", "REPLACE", code)
        seen = [prices(gateway) for _ in range(5)]
        assert all(list(each) == sorted(each) for each in zip(*seen, strict=True)), seen
        load(target, version)
        if has_ended() or version == 30:
            break
    wait_until(has_ended, "the last range", 180)
    assert set(prices(gateway)) == {version}
