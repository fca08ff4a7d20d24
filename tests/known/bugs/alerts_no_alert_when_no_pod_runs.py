"""Prometheus finds the nodes' pods through Kubernetes, in one job named quorate, and has monitoring/alerts.yml. All pods are deleted and stay Pending.

In the control the nodes die and their pods stay. Right: QuorateClusterDown fires, since no node can be scraped.
"""

import contextlib
import http.client
import json
import time
import urllib.parse
from pathlib import Path

from kit import CONTROL, children, end, tool
from outside_kit import HERE, Kubernetes


def query(text):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 9090, timeout=10)) as link:
        link.request("GET", "/api/v1/query?query=" + urllib.parse.quote(text))
        reply = link.getresponse()
        return json.load(reply)["data"]["result"] if reply.status == 200 else []


with Kubernetes() as k, children() as spawn:
    k.upgrade(3, "shards=1,spares=0")
    addresses, nodes = [f"127.0.1.{n + 1}" for n in range(3)], []
    for n, address in enumerate(addresses):
        nodes.append(
            spawn(
                [
                    "quorate",
                    "node",
                    "--dir",
                    k.root / f"n{n}",
                    "--bind",
                    address,
                    "--port",
                    "7000",
                    "--http-port",
                    "9100",
                    "--host",
                    f"m{n}",
                    "--rack",
                    f"r{n}",
                    "--maxmemory",
                    "64mb",
                    "--join",
                    "127.0.1.1:7000",
                ]
            )
        )
        k.call(
            "PATCH",
            f"{HERE}/pods/quorate-node-{n}/status",
            {"status": {"podIP": address, "podIPs": [{"ip": address}]}},
        )
    assert k.until(
        lambda: tool("create", "--if-absent", "--replicas", 2, *(f"{a}:7000" for a in addresses))[0] == 0, 30
    )
    (k.root / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
                "rule_files": [str(Path(k.chart).resolve().parents[2] / "monitoring/alerts.yml")],
                "scrape_configs": [
                    {
                        "job_name": "quorate",
                        "kubernetes_sd_configs": [
                            {"role": "pod", "kubeconfig_file": str(k.root / "kubeconfig")}
                        ],
                        "relabel_configs": [
                            {
                                "action": "keep",
                                "regex": "node;http",
                                "source_labels": [
                                    "__meta_kubernetes_pod_label_app_kubernetes_io_component",
                                    "__meta_kubernetes_pod_container_port_name",
                                ],
                            }
                        ],
                    }
                ],
            }
        )
    )
    k.run(
        "prometheus",
        **{
            "config.file": k.root / "prometheus.yml",
            "storage.tsdb.path": k.root / "tsdb",
            "web.listen_address": "127.0.0.1:9090",
        },
    )
    assert k.until(lambda: len(query("up == 1")) == 3, 40), query("up")
    if not CONTROL:
        for machine in k.zones:
            k.call("PATCH", f"/api/v1/nodes/{machine}", {"spec": {"unschedulable": True}})
        for name in k.pods():
            k.call("DELETE", f"{HERE}/pods/{name}")
    for node in nodes:
        node.kill()
    began = time.time()
    fired = k.until(lambda: query('ALERTS{alertname="QuorateClusterDown",alertstate="firing"}'), 100)
    alerts = sorted({(each["metric"]["alertname"], each["metric"]["alertstate"]) for each in query("ALERTS")})
end(fired, f"{time.time() - began:.0f} s after the last node ended, the alerts are {alerts}")
