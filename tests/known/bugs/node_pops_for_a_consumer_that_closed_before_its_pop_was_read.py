"""While a node is paused for half a second, a producer sends PING, a consumer sends BLPOP and closes, and 400 ms later the producer pushes a job.
The job must stay in the list. In the control the producer sends no PING, so the node reads the consumer first."""

import signal
import time

from kit import CONTROL, C, cluster, end, signal_all

with cluster(shards=1, replicas=0, settings=["maxmemory=200mb"]) as (root, nodes):
    lost = 0
    for _ in range(5):
        producer, consumer = C(9000), C(9000)
        producer("DEL", "jobs"), consumer("PING")
        time.sleep(0.05)
        signal_all(nodes, signal.SIGSTOP)
        time.sleep(0.03)
        producer.send(*[("PING",)] * (not CONTROL))
        consumer.send(("BLPOP", "jobs", 0))
        time.sleep(0.05)
        consumer.close()
        time.sleep(0.4)
        producer.send(("RPUSH", "jobs", "job"))
        signal_all(nodes, signal.SIGCONT)
        assert (CONTROL or producer.read() == "PONG") and producer.read() == 1
        time.sleep(0.2)
        lost += producer("LLEN", "jobs") == 0
end(not lost, f"{lost} of 5 jobs went to a consumer that had closed 400 ms before the push")
