"""While a gateway is paused for a moment, a local proxy passes on BLPOP and then its consumer's close, as a half-close. A job is pushed after that.
Right: the job stays in the list. In the control the proxy closes fully."""

import signal
import socket
import time

from kit import CONTROL, C, cluster, end, gw

with cluster(shards=1, replicas=0) as (_, nodes), gw(nodes) as gateway:
    producer, lost = C(9000), False
    for n in range(30):
        proxy = C(gateway.port)
        assert proxy("BLPOP", n, 0.01) is None
        gateway.send_signal(signal.SIGSTOP)
        time.sleep(0.03)
        proxy.send(("BLPOP", n, 0))
        proxy.close() if CONTROL else proxy.s.shutdown(socket.SHUT_WR)
        assert producer("RPUSH", n, "job") == 1
        gateway.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        if lost := producer("LLEN", n) == 0:
            break
end(not lost, f"a job went to a consumer that had left before the push: {lost}")
