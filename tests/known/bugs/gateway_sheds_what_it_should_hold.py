"""In these seeds a flooded gateway sheds a request that it should hold. A change of timing may move the bug to others."""

from kit import judge_seeds

SEEDS = [480, 1236, 1388, 2332, 2640, 900244, 900540, 901608, 901740, 1001572, 1002472]
judge_seeds("gateway_seeds", "a request that must not be shed got an error", {"KeepEveryRule": SEEDS})
