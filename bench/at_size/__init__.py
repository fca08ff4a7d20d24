"""The parts of bench/large-shard."""
