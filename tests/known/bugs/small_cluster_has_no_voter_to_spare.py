"""Three shards of three copies fill three racks, with no zones. The rack with the most voters is killed, and so is one more voter.
Right: a shard that has lost only its primary takes a write within 10 s. The control kills only the rack."""

from core_kit import key_in, port_of
from kit import CONTROL, Fleet, end, reply, shards, status, until

with Fleet() as fleet:
    fleet.create(ports := range(9000, 9009))
    seen, before = status(9000), shards()
    voters = {port_of(n) for n in seen["nodes"] if n["id"] in seen["roll"]["seats"]}
    rack = max((set(ports[n::3]) for n in range(3)), key=lambda rack: len(rack & voters))
    slots, (_, *heirs) = next(shard for shard in before.items() if shard[1][0] in rack)
    dead = rack if CONTROL else rack | {min(voters - rack - set(heirs))}
    assert dead.isdisjoint(heirs)
    fleet.kill(dead)
    served = until(lambda: reply(heirs[0], "SET", key_in(*slots), 1) == "OK", 10)
end(
    served,
    f"{len(dead)} of 9 nodes died, with {len(dead & voters)} of {len(voters)} seats; "
    f"a shard that had two copies left took {'a' if served else 'no'} write",
)
