"""In these seeds a gateway closes a subscriber that has missed nothing. A change of timing may move the bug to others."""

from kit import judge_seeds

SEEDS = {
    "KeepEveryRule": [2021, 4834, 5419, 900425, 901231],
    "KeepEveryRuleWhileOneReplacesTheOther": [1219, 2001, 2763],
}
judge_seeds("gateway_seeds", "a subscriber was closed for nothing", SEEDS)
