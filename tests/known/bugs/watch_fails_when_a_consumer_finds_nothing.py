"""A producer watches a stream, reads its length and appends in MULTI. In between, a consumer's XREADGROUP finds nothing.
EXEC must succeed, as it does in Valkey. With --control the consumer sends XREAD."""

import time

from commands_kit import primaries, up, valkey
from kit import CONTROL, C, end

POLL = (
    ("XREAD", "STREAMS", "trip", "$")
    if CONTROL
    else ("XREADGROUP", "GROUP", "billing", "worker", "STREAMS", "trip", ">")
)


def aborted(port):
    producer, consumer, count = C(port), C(port), 0
    assert producer("XGROUP", "CREATE", "trip", "billing", "$", "MKSTREAM") == "OK"
    for _ in range(100):
        consumer("XREADGROUP", "GROUP", "billing", "worker", "NOACK", "STREAMS", "trip", ">")
        assert producer("WATCH", "trip") == "OK"
        version = producer("XLEN", "trip")
        time.sleep(0.003)
        assert consumer(*POLL) is None
        count += (
            producer.pipeline([("MULTI",), ("XADD", "trip", "*", "version", version), ("EXEC",)])[2] is None
        )
    return count


with up("--shards", 1), valkey() as reference:
    ours, theirs = aborted(primaries(9000)[0]), aborted(reference)
end(ours == theirs, f"{ours} of 100 transactions were aborted, and {theirs} with Valkey")
