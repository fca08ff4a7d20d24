"""One connection publishes to several channels in turn, and waits for each confirmation. There is no fault.
A subscriber of all of them must hear the messages in the order of that connection, at a node and through a gateway.
The control publishes to one channel."""

from kit import CONTROL, C, cluster, end, gw, owner

CHANNELS = ["created", "paid", "shipped", "closed"][: 1 if CONTROL else 4]
COUNT = 3000

with cluster(settings=["maxmemory=100mb"]) as (root, nodes), gw(nodes) as gateway:
    late = {}
    primary, replicas = owner(nodes, "a")
    for where, out, back in (
        ("primary", nodes[0]["port"], primary["port"]),
        ("replica", nodes[0]["port"], replicas[0]["port"]),
        ("gateway", gateway.port, gateway.port),
    ):
        for depth in (1, 20):
            publisher, subscriber = C(out), C(back)
            for channel in CHANNELS:
                assert subscriber("SUBSCRIBE", channel)[0] == "subscribe"
            for first in range(0, COUNT, depth):
                replies = publisher.pipeline(
                    [("PUBLISH", CHANNELS[i % len(CHANNELS)], i) for i in range(first, first + depth)]
                )
                assert all(isinstance(r, int) for r in replies), replies
            heard = [int(subscriber.read()[2]) for _ in range(COUNT)]
            assert sorted(heard) == list(range(COUNT))
            late[f"{where}, {'one by one' if depth == 1 else 'pipelined'}"] = sum(
                b < a for a, b in zip(heard, heard[1:])
            )
            subscriber.close()
end(not any(late.values()), f"of {COUNT} messages, these came right behind a later one: {late}")
