"""Ten clients each send one script of 0.55 s to a healthy shard. Each must get its result, and none TRYAGAIN.

With --control there are two clients.
"""

from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, C, cluster, end, owner

WORK = "local stop = os.clock() + 0.55 while os.clock() < stop do end return 1"
with cluster(shards=1) as (root, nodes), ThreadPoolExecutor(10) as pool:
    clients = [C(owner(nodes, "fares")[0]["port"], 90) for _ in range(2 if CONTROL else 10)]
    replies = list(pool.map(lambda client: client("EVAL_RO", WORK, 1, "fares"), clients))
    end(set(replies) == {1}, f"the replies were {set(replies)}")
