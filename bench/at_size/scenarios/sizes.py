"""sizes prints the memory and the files of each copy."""

from ..shard import LargeShard, files


def run(shard: LargeShard) -> None:
    print(f"{shard.cluster.primary().call('DBSIZE')} keys")
    for node in shard.cluster.copies():
        counted = int(node.info("memory")["used_memory"]) / 1e9
        print(
            f"  {node.address}: {node.heap() / 1e9:.3f} GB resident, {counted:.3f} GB counted, {files(node)}"
        )
