"""Whatever a client sends, a gateway answers as a node does, or refuses it plainly."""

import random

from harness import Error

WORDS = [
    "{a}1",
    "{a}2",
    "0",
    "1",
    "2",
    "-1",
    "0.5",
    "",
    "*",
    "$",
    "+",
    "-",
    ">",
    "x" * 300,
    "count",
    "streams",
    "left",
    "match",
]
# Their answers depend on the node, the time or chance, or they wait, or they change the connection.
UNLIKE = """acl auth client cluster command config dump fence gateway hello info lastsave latency lolwut memory object quorate quit
    randomkey reset role scan slowlog tagged time wait keys subscribe spop srandmember hrandfield zrandmember ttl expire xadd xinfo
    xpending bgsave bgrewriteaof blpop brpop blm bzpop bzmpop getex setex once restore hscan sscan zscan monitor""".split()


def commands_of(node):
    return {name: node.call("COMMAND", "INFO", name)[0][1] for name in node.call("COMMAND", "LIST")}


def draw(chance, arities):
    name = chance.choice(sorted(arities))
    words = name.split("|")
    count = abs(arities[name]) + (chance.randrange(4) if arities[name] < 0 else 0) - len(words)
    return [
        *words,
        *chance.choices(["{a}1", "{a}2"], k=min(count, 1)),
        *chance.choices(WORDS, k=max(count - 1, 0)),
    ]


def test_random_commands_get_a_nodes_answers(make_cluster):
    twin, gateway = make_cluster(1, 0).nodes[0], make_cluster(3, 0).add_gateway()
    arities = {
        name: arity for name, arity in commands_of(twin).items() if not any(word in name for word in UNLIKE)
    }
    chance, compared = random.Random(1), 0
    with twin.connect() as direct, gateway.connect() as through:
        for _ in range(6000):
            command = draw(chance, arities)
            if chance.random() < 0.02:
                command = chance.choice([["EXEC"], ["DEL", "{a}1"], ["DEL", "{a}2"]])
            got = through.call(*command)
            if isinstance(got, Error) and ("inside a transaction" in got or got.code == "CROSSSLOT"):
                (
                    direct.call("DISCARD"),
                    through.call("DISCARD"),
                    direct.call("UNWATCH"),
                    through.call("UNWATCH"),
                )
                continue
            expected = direct.call(*command)
            if isinstance(expected, Error) and expected.code == "CROSSSLOT":  # The gateway has split it.
                (
                    direct.call("DISCARD"),
                    through.call("DISCARD"),
                    direct.call("FLUSHALL"),
                    through.call("FLUSHALL"),
                )
                continue
            assert unordered(got) == unordered(expected), command
            compared += 1
    assert compared > 4000


def unordered(reply):
    return sorted(map(repr, map(unordered, reply))) if isinstance(reply, list) else reply


def test_no_command_stops_a_gateway_or_spoils_a_shared_link(make_cluster):
    cluster = make_cluster(2, 0)
    gateway, arities, chance = cluster.add_gateway(), commands_of(cluster.nodes[0]), random.Random(2)
    with gateway.connect() as bystander:
        for count in range(1, 400):
            with gateway.connect() as client:
                client.send(*[draw(chance, arities) for _ in range(30)])
                assert bystander.pipeline(
                    [("MULTI",), ("PING",), ("EXEC",), ("HGETALL", "{a}none"), ("ECHO", count)]
                )[2:] == [["PONG"], [], str(count)]
