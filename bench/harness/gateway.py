"""One `quorate gateway`."""

import re
import socket
import ssl
from typing import TYPE_CHECKING, Any

from .process import Server, flags
from .program import forced_io_threads, wait_until

if TYPE_CHECKING:
    from .cluster import Cluster


class Gateway(Server):
    """It logs in to read the map only if `env` or its settings say so. connect() uses `password` and `tls`."""

    def __init__(self, cluster: "Cluster", port: int, settings: dict[str, Any]) -> None:
        super().__init__(cluster.dir / f"gateway-{port}", port)
        self.seeds = [node.address for node in cluster.nodes[:3]]
        self.program = cluster.program
        self.settings = settings
        self.env: dict[str, str] = {}
        self.wrapper: list[str] = []
        self.password = cluster.password
        self.tls: ssl.SSLContext | None = None

    def start(self, wait: bool = True) -> None:
        settings = {"port": self.port, "join": ",".join(self.seeds)} | self.settings
        self.spawn(
            [*self.wrapper, self.program, "gateway", *flags(forced_io_threads(self.program) | settings)],
            self.env,
        )

        def ready() -> bool:
            assert self.running, f"the gateway stopped:\n{self.log()[-2000:]}"
            return self.http("/ready").startswith("HTTP/1.1 200")

        if wait:
            wait_until(ready, "the gateway to be ready")

    def start_successor(self, cluster: "Cluster", wait: bool = True, **settings: object) -> "Gateway":
        """A gateway that takes over from this one."""
        new = Gateway(cluster, self.port, self.settings | {"take_over": True} | settings)
        new.log_path = new.log_path.with_name(f"gateway-{self.port}-{len(cluster.gateways)}.log")
        new.env, new.tls = self.env, self.tls
        cluster.gateways.append(new)
        new.start(wait=False)
        if wait:
            wait_until(lambda: "The new gateway is serving" in new.log(), "the new gateway")
        return new

    def access(self) -> tuple[str | None, ssl.SSLContext | None]:
        return self.password, self.tls

    def http(self, path: str) -> str:
        plain = socket.create_connection((self.host, self.port), 30)
        with self.tls.wrap_socket(plain, server_hostname=self.host) if self.tls else plain as connection:
            connection.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            return connection.makefile().read()

    def metric(self, name: str) -> float:
        """The sum over its labels. The name lacks the prefix quorate_gateway_."""
        values = re.findall(
            rf"^quorate_gateway_{name}(?:{{.*}})? (\S+)$", self.http("/metrics"), re.MULTILINE
        )
        assert values, name
        return sum(map(float, values))
