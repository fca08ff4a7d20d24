"""roll[:PROGRAM] restarts the seven racks in turn as the manual says, on another executable if one is given."""

from one_machine import restart_together

from ..shard import LargeShard, files


def run(shard: LargeShard, program: str = "") -> None:
    cluster = shard.cluster

    def full_copies() -> int:
        return sum(node.log().count("taking a full copy") for node in cluster.nodes)

    before, copies = full_copies(), cluster.copies()
    with shard.timed("roll") as whole:
        for rack in sorted({node.rack for node in cluster.nodes}):
            with shard.timed(f"  {rack}") as span:
                span.note = " ".join(f"with {files(node)}" for node in copies if node.rack == rack)
                restart_together(cluster, cluster.rack(rack), program)
        whole.note = f"with {full_copies() - before} full copies"
