"""A gateway says which requests were slow, and whether they waited for a node's reply or for a shard."""

import base64
import socket
import time

from harness import wait_until


def test_the_slow_log_tells_a_slow_node_from_a_missing_one(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(slow_time=0.3, hold_time=60, doubt_time=60), cluster.primary()

    def entries(command):
        lines = [line for line in gateway.http("/slow").splitlines() if f"command={command} " in line]
        return [dict(field.split("=") for field in line.split()) for line in lines]

    with gateway.connect() as client:
        assert client.pipeline([("SET", "secret", 1), ("BLPOP", "q", 0.4)]) == ["OK", None]
        for command, harm, mend in ("INCR", node.pause, node.resume), ("DECR", node.terminate, node.start):
            harm()
            read = gateway.metric("commands_total")
            client.send((command, "secret"))
            wait_until(lambda: gateway.metric("commands_total") > read, "the request")  # noqa: B023
            for _ in range(5):  # A gateway's clock leaves out its own stalls, so it must run meanwhile.
                time.sleep(0.1)
                assert gateway.http("/live").endswith("live\n")
            mend()
            assert client.read() in (1, 2)
        (paused,), (missing,) = entries("incr"), entries("decr")
        assert paused["client"] == str(client.call("CLIENT", "ID")) and paused["outcome"] == "ok"
    assert float(paused["node-ms"]) > 300 and float(missing["waiting-ms"]) > 300
    assert not entries("blpop") and "secret" not in gateway.http("/slow")
    wait_until(lambda: "The slowest: client=" in gateway.log(), "a line in the log")


def test_the_slow_log_counts_the_gateways_own_stall(make_cluster):
    cluster = make_cluster(shards=1, replicas=0)
    gateway, node = cluster.add_gateway(slow_time=1, hold_time=60), cluster.primary()
    with gateway.connect() as client:
        assert client.call("SET", "fare", 1) == "OK"
        node.pause()
        read = gateway.metric("commands_total")
        client.send(("GET", "fare"))
        wait_until(lambda: gateway.metric("commands_total") > read, "the request")
        gateway.pause()
        time.sleep(1.1)
        node.resume()
        gateway.resume()
        assert client.read() == "1" and "command=get " in gateway.http("/slow")


def read_slow_log(gateway, login=None, host="localhost"):
    """The status, and whether the page names the slow client. The request ends with a half-close."""
    header = f"Authorization: Basic {base64.b64encode(login.encode()).decode()}\r\n" if login else ""
    with socket.create_connection((gateway.host, gateway.port), 30) as connection:
        connection.sendall(f"GET /slow HTTP/1.1\r\nHost: {host}\r\n{header}\r\n".encode())
        connection.shutdown(socket.SHUT_WR)
        page = connection.makefile().read()
    return int(page.split()[1]), "billing-7" in page


def send_slow_request(gateway):
    with gateway.connect() as client:
        assert client.call("CLIENT", "SETNAME", "billing-7") == "OK"
        assert client.call("EVAL", "local t = os.clock() while os.clock() < t + 0.15 do end", 1, "k") is None


def test_the_slow_log_needs_the_right_to_slowlog(make_cluster):
    cluster = make_cluster(shards=1, replicas=0, env={"QUORATE_PASSWORD": "word"})
    gateway, node = cluster.add_gateway(hold_time=3, doubt_time=3), cluster.primary()
    assert node.call("ACL", "SETUSER", "app", "on", ">a", "~*", "+@all", "-slowlog") == "OK"
    assert node.call("ACL", "SETUSER", "watcher", "on", ">w", "+slowlog|get") == "OK"
    send_slow_request(gateway)
    for login in None, "default:wrong", ":", "nobody:word":
        assert read_slow_log(gateway, login) == (401, False), login
    assert read_slow_log(gateway, "app:a") == (403, False)
    for login in "default:word", ":word", "watcher:w":
        assert read_slow_log(gateway, login, "gateway.example") == (200, True), login
    assert node.call("ACL", "SETUSER", "watcher", "-slowlog") == "OK"
    assert read_slow_log(gateway, "watcher:w") == (403, False)
    node.terminate()
    assert read_slow_log(gateway, "default:word") == (503, False)


def test_with_no_password_no_web_site_reads_the_slow_log_by_a_name_of_its_own(make_cluster):
    gateway = make_cluster(shards=1, replicas=0).add_gateway()
    send_slow_request(gateway)
    for login in None, "default:any":
        assert read_slow_log(gateway, login) == (200, True)
        assert read_slow_log(gateway, login, "other.example") == (403, False)
