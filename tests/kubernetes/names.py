"""Stands in for a cluster's name service and its proxy. Both follow the real controllers' EndpointSlices."""

import contextlib
import socket
import struct
import subprocess
import threading

from control_plane import ADDRESS, NAMESPACE

DOMAIN = f"{NAMESPACE}.svc.cluster.local"
PROXY = "10.96.0.2"  # It stands for the address of the chart's only Service that has one.


def forward(addresses):
    """New connections to the proxy go to the last address, or are refused."""
    rule = f"ip daddr {PROXY} dnat to {[ADDRESS, *addresses][-1]}"
    table = f"table ip proxy {{ chain out {{ type nat hook output priority -100; {rule}; }}; }}"
    subprocess.run(
        ["nft", "-f", "-"], input=f"add table ip proxy; flush table ip proxy; {table}", text=True, check=True
    )


class Names:
    def __init__(self):
        self.current, self.proxies, self.delay = {}, False, 0
        self.stale = None  # While it is set, the answers come from this table.
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((ADDRESS, 53))
        self.socket.settimeout(0.2)

    def follow(self, api):
        slices, proxied = {}, {}
        for changed, exists in api.watch(f"/apis/discovery.k8s.io/v1/namespaces/{NAMESPACE}/endpointslices"):
            labels = changed["metadata"]["labels"]
            named = f"{labels['kubernetes.io/service-name']}.{DOMAIN}"
            slices[named, changed["metadata"]["name"]] = (exists and changed["endpoints"]) or []
            table = {}
            for (service, _), endpoints in slices.items():
                for endpoint in endpoints:
                    if endpoint["conditions"]["ready"]:
                        table.setdefault(service, []).extend(endpoint["addresses"])
                        if "hostname" in endpoint:
                            table[f"{endpoint['hostname']}.{service}"] = endpoint["addresses"]
            if "service.kubernetes.io/headless" not in labels:
                proxied = {named: [PROXY]}
                forward(table.get(named, []))
                self.proxies = named in table
            self.current = table | proxied

    def serve(self):
        """Until the socket is closed."""
        while True:
            try:
                query, asker = self.socket.recvfrom(512)
            except TimeoutError:
                continue
            threading.Timer(self.delay, self.send, (self.answer(query), asker)).start()

    def send(self, answer, asker):
        with contextlib.suppress(OSError):
            self.socket.sendto(answer, asker)

    def answer(self, query):
        labels, end = [], 12
        while size := query[end]:
            labels.append(query[end + 1 : end + 1 + size].decode())
            end += size + 1
        known = (self.stale or self.current).get(".".join(labels), [])
        given = known if query[end + 1 : end + 3] == b"\0\1" else []
        header = query[:2] + struct.pack(">5H", 0x8580 if known else 0x8583, 1, len(given), 0, 0)
        records = (struct.pack(">3HIH", 0xC00C, 1, 1, 30, 4) + socket.inet_aton(each) for each in given)
        return header + query[12 : end + 5] + b"".join(records)
