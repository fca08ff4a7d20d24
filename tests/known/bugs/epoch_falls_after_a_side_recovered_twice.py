"""Rack A is recovered, grows, loses its new nodes and is recovered again. It then fails, and rack B is recovered.
FENCE must not give a lower epoch than A gave. In the control A is recovered only once."""

import time

from kit import CONTROL, Fleet, end, reply, tool, until

PORTS = list(range(9000, 9009))
A, B, C = (PORTS[i::3] for i in range(3))
MORE = [9010, 9011, 9013, 9014, 9016, 9017]


def recover(port):
    time.sleep(2)
    texts = [tool("recover", f"127.0.0.1:{port}", "--yes", "--timeout", 4)[1] for _ in range(2)]
    assert "The roll is recovered" in texts[0], texts
    assert until(lambda: isinstance(reply(port, "FENCE", "k"), list), 10)
    return reply(port, "FENCE", "k")[1]


with Fleet(host=lambda p: f"h{p % 3}") as f:
    f.create(PORTS)
    time.sleep(1)
    f.kill(B + C)
    before = recover(A[0])
    if not CONTROL:
        f.start(MORE)
        time.sleep(6)
        f.kill(MORE)
        before = recover(A[0])
    f.kill(A)
    f.start(B)
    after = recover(B[0])
    end(after > before, f"epoch {before} at A, and {after} after the later recovery")
