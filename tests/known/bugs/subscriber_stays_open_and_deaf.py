"""A hub is paused while a subscriber's node is cut off. The subscriber must hear each message or be closed within 8 s."""

from kit import judge_seeds

judge_seeds("message_seeds", "a subscriber stayed open and deaf", {"KeepEveryRule": [1000413]})
