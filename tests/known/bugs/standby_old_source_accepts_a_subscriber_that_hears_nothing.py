"""After a planned promotion, a subscriber connects to the old source again. A message is published at the new source.
Right: the subscriber is refused, is closed or hears it. In the control it connects to the new source."""

import kit
from standby_kit import EAST, WEST, at, must, pair

with pair(replicas=0):
    must("promote", at(WEST), "--yes")
    for _ in range(3):  # The promotion itself closes subscribers once.
        subscriber = kit.C(WEST if kit.CONTROL else EAST)
        accepted = subscriber("SUBSCRIBE", "fares")
        assert kit.until(lambda: isinstance(kit.ask(WEST, "PUBLISH", "fares", "up"), int), 20)
        if not (told := isinstance(accepted, kit.Error) or subscriber.ready(8)):
            break
kit.end(told, f"SUBSCRIBE got {accepted}; refused, closed or given the message within 8 s: {told}")
