"""Reshards without pause under random faults and a following backup, and checks many restored moments.

It takes minutes, so it runs only when it is named: SEEDS=0-9 pytest -s tests/cluster/moments_under_faults.py
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from moments import Following, History, next_moment, restore, shortfall_in

FIRST, LAST = map(int, os.environ.get("SEEDS", "0-2").split("-"))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_moments_under_faults(make_cluster, folder, seed):
    chance = random.Random(seed)
    source = make_cluster(shards=2, spares=6, compact_after="1mb")
    target = make_cluster(shards=1, replicas=0)
    bases = "--base-every", "4s" if seed % 2 else "1h"
    with (
        History(source, source.add_gateway()) as history,
        Following(source, folder / "backup", "--share", "1/2", *bases, name="first") as first,
        Following(source, folder / "backup", "--share", "2/2", *bases, name="second") as second,
        ThreadPoolExecutor() as pool,
    ):
        shares = first, second
        began = max(share.wait_saved() for share in shares)
        moments, shards = [], 2
        for _ in range(16):
            primary = source.node(chance.choice(source.status()["shards"])["primary"])
            shards = chance.choice([count for count in range(1, 5) if count != shards])
            start = next_moment()
            reshard = pool.submit(
                source.run, "reshard", source.address, "--shards", shards, "--yes", check=False
            )
            time.sleep(chance.random() * 0.4)
            fault = chance.choice(["kill", "kill", "pause", "rack", "power", "tool", "flush", "function"])
            victims = {
                "rack": source.rack(primary.rack),
                "power": source.nodes,
                "tool": [chance.choice(shares)],
            }.get(fault, [primary])
            if fault == "flush":
                history.flush()
            elif fault == "function":
                history.load_function()
            else:
                for victim in victims:
                    victim.pause() if fault == "pause" else victim.kill()
                for victim in victims if fault == "power" else []:
                    victim.drop_shared_memory()
                time.sleep(chance.random() * 1.5)
                for victim in victims:
                    victim.resume() if fault == "pause" else victim.start()
            reshard.result()
            source.wait_healthy()
            wait_until(lambda: source.status()["reshard"] is None, "the resharding to end")
            history.wait_for_steps()
            end = next_moment()
            print(f"{start - began} to {end - began} ms: {fault} on the way to {shards} shards")
            moments += chance.sample(range(start, end), 12)
            for share in shares:
                share.wait_saved()
    for moment in moments:
        report = restore(target, first.folder, moment).stdout
        history.check(target.primary(), moment, shortfall_in(report))
