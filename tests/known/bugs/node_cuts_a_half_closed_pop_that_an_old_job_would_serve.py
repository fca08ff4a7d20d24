"""A queue has one job. While its node is paused, a consumer sends BLPOP and closes its sending side, and a producer then adds a job.
Right: the consumer gets the old job. In the control the producer adds nothing."""

import signal
import socket
import time

from kit import CONTROL, C, cluster, end, signal_all

TRIES = 10  # The bug shows only if the node reads the producer first.
with cluster(shards=1, replicas=0) as (_, nodes):
    unserved = 0
    for queue in range(TRIES):
        producer, consumer = C(9000), C(9000)
        assert consumer("PING") == "PONG" and producer("RPUSH", queue, "old") == 1
        signal_all(nodes, signal.SIGSTOP)
        producer.send(("PING",))
        consumer.send(("BLPOP", queue, 0))
        consumer.s.shutdown(socket.SHUT_WR)
        time.sleep(0.1)
        producer.send(("LLEN", queue) if CONTROL else ("RPUSH", queue, "new"))
        signal_all(nodes, signal.SIGCONT)
        assert producer.read() == "PONG" and isinstance(producer.read(), int)
        if b"old" not in consumer.f.read():
            assert producer("LINDEX", queue, 0) == "old"
            unserved += 1
end(not unserved, f"{unserved} of {TRIES} consumers were closed with no job")
