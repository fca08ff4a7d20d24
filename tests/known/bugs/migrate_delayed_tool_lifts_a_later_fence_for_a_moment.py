"""A `migrate --follow` has read a Valkey source's fence, and its next request is held up on the way. Another run cuts over meanwhile.
Right: the source takes no write once that request arrives. In the control the request is lost."""

import contextlib
import signal
import socket
import threading

import kit
import tools_kit as tk

SOURCE, PROXY = 6400, 6401
held, passes = threading.Event(), threading.Semaphore(0)


def carry(sender, receiver):
    with contextlib.suppress(OSError):
        while data := sender.recv(65536):
            if b"CONFIG\r\n$3\r\nSET" in data and b"min-replicas-to-write" in data:
                held.set()
                passes.acquire()
            receiver.sendall(data)


def relay(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", SOURCE))
        for direction in ends, ends[::-1]:
            threading.Thread(target=carry, args=direction, daemon=True).start()


def migrate(port):
    return programs.tool(
        "migrate", "--from", f"127.0.0.1:{port}", "--to", "127.0.0.1:9000", "--follow", "--replace"
    )


with kit.cluster(shards=1, replicas=0) as (root, _), tk.Programs(root) as programs:
    programs.valkey(SOURCE)
    assert kit.ask(SOURCE, "SET", "wallet", 100) == "OK"
    threading.Thread(target=relay, args=[socket.create_server(("127.0.0.1", PROXY))], daemon=True).start()
    first = migrate(PROXY)
    assert held.wait(30), first.text()
    first.send_signal(signal.SIGSTOP)
    second = migrate(SOURCE)
    assert second.says("Ready"), second.text()
    second.send_signal(signal.SIGINT)
    assert second.wait(60) == 0, second.text()
    assert kit.ask(SOURCE, "SET", "wallet", 250) != "OK"
    if not kit.CONTROL:
        passes.release()
    taken = kit.until(lambda: kit.ask(SOURCE, "SET", "wallet", 250) == "OK", 5)
    kept = kit.ask(9000, "GET", "wallet")
kit.end(not taken, f"after the cut-over, the source acknowledged 250: {taken}; the target has {kept}")
