"""A request under ONCE is first sent in RESP3, and repeated in RESP2. The repeat must have RESP2's shape, or be refused. The control uses RESP2 for both."""

from kit import CONTROL, C, Error, cluster, end, owner

with cluster(shards=1) as (root, nodes):
    port = owner(nodes, "k")[0]["port"]
    first, again = C(port), C(port)
    wrong = []
    if not CONTROL:
        first("HELLO", 3)
    for i, words in enumerate(
        [
            ["ZPOPMIN", "z", 2],
            ["ZPOPMAX", "z", 2],
            ["ZINCRBY", "z", 1.5, "a"],
            ["ZMPOP", 1, "z", "MIN"],
            ["ZRANGE", "z", 0, -1, "WITHSCORES"],
        ]
    ):

        def fill():
            return again.pipeline([["DEL", "z"], ["ZADD", "z", 1, "a", 2, "b"]])

        fill()
        plain = again(*words)
        fill()
        assert not isinstance(first("ONCE", f"{{z}}t{i}", 60000, *words), Error)
        repeat = again("ONCE", f"{{z}}t{i}", 60000, *words)
        if repeat != plain and not isinstance(repeat, Error):
            wrong.append(f"{words[0]} gives {repeat}, not {plain}")
    end(not wrong, f"wrong in RESP2: {wrong}")
