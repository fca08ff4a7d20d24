"""The status page, in Chromium."""

import functools
import http.server
import json
import re
import shutil
import threading
from pathlib import Path

import pytest
from harness import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

pytestmark = pytest.mark.slow

PAGE = Path(__file__).parents[2] / "src" / "node" / "http" / "page"


class Page:
    def __init__(self, browser):
        self.browser = browser

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map(part => part.textContent)"
        return self.browser.execute_script(script, selector)

    def wait_for(self, selector, pattern):
        found = lambda: next((text for text in self.texts(selector) if re.search(pattern, text)), None)  # noqa: E731
        return wait_until(found, f"{pattern!r} in {selector}")

    def click(self, selector):
        self.browser.execute_script("document.querySelector(arguments[0]).click()", selector)


@pytest.fixture(scope="module")
def page():
    options = webdriver.ChromeOptions()
    for argument in [
        "headless=new",
        "no-sandbox",
        "window-size=1400,1100",
        "no-proxy-server",
        "disable-background-networking",
        "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]:
        options.add_argument(f"--{argument}")
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
        yield Page(browser)


def test_the_page_tells_a_failover_from_suspicion_to_the_first_write(make_cluster, page):
    cluster = make_cluster(env={"QUORATE_PASSWORD": "sesame"})
    old, key = cluster.primary(0), cluster.key(0)
    bystander = cluster.primary(1)
    page.browser.get(f"http://default:sesame@{bystander.address}/")
    page.wait_for("#verdict", "Every shard has all its copies")
    assert (len(page.texts("#racks .primary")), len(page.texts("#racks .replica"))) == (3, 6)
    assert page.browser.get_log("browser") == []
    page.wait_for("#figures", r"Releases9 on \d+\.\d+\.\d+Protocol level\d")

    old.kill()
    heir = cluster.wait_for_heir(0, old)
    cluster.call("SET", key, "v")
    page.wait_for(
        "#failovers summary", f"shard 0 to {heir.address}.*elected in .* of 3 votes, first write at"
    )
    steps = page.texts("#failovers details:last-child td:nth-child(2)")
    # A node of another shard may be the first to notice. Then this one knows only that the FAIL was declared.
    assert re.fullmatch("(suspect )?(fail|node-failed) stand take-over first-write", " ".join(steps))
    page.wait_for("#problems", f"{old.address}.* is FAIL")
    page.wait_for("#verdict", "Degraded")
    page.click('#shards button[value="0"]')
    page.wait_for("#details tr", f"{heir.address}.*primary")

    successor = cluster.replicas(2)[0]
    assert successor.call("CLUSTER", "FAILOVER") == "OK"
    page.wait_for("#hand-overs summary", f"shard 2 to {successor.address}.*handed over in")
    assert not any("shard 2" in text for text in page.texts("#failovers summary"))
    layout = "return getComputedStyle(document.querySelector('#hand-overs summary > span')).display"
    assert page.browser.execute_script(layout) == "inline-block"

    bystander.kill()
    page.wait_for("#stale", "This node does not answer")


def test_labels_stay_text(make_cluster, page):
    rack = "<b id=made>R&amp;D</b>"
    cluster = make_cluster(shards=1, replicas=0, start=False)
    cluster.nodes[0].rack = rack
    cluster.start()
    page.browser.get(f"http://{cluster.address}/")
    page.wait_for("#verdict", "in no cluster")
    cluster.create(1, 0)
    page.wait_for(".rack", re.escape(rack))
    page.click("#racks button")
    page.wait_for("#details", re.escape(rack))
    assert page.texts("#made") == []


def test_the_verdict_is_not_green_while_writes_are_refused(make_cluster, page):
    cluster = make_cluster(shards=1, replicas=0, maxmemory=1)
    page.browser.get(f"http://{cluster.address}/")
    page.wait_for("#verdict.down", "clients are being refused")
    page.wait_for("#problems", "OOM")


def test_540_nodes_with_a_rack_lost_fit_on_one_screen(make_cluster, page, tmp_path):
    """The status is a real one, with its only shard repeated 180 times."""
    status = make_cluster(shards=1).status()
    status["shards"] = [status["shards"][0] | {"shard": number} for number in range(180)]
    status["nodes"] = [
        status["nodes"][index % 3]
        | {"id": f"{index:040}", "shard": index // 3, "rack": f"rack-{index % 7}", "failed": index % 7 == 2}
        for index in range(540)
    ]
    status["problems"] = [
        {"kind": "failed", "text": "It is FAIL", "node": node["id"], "shard": node["shard"]}
        for node in status["nodes"]
        if node["failed"]
    ]
    shutil.copytree(PAGE, tmp_path, dirs_exist_ok=True)
    (tmp_path / "status").write_text(json.dumps(status))
    (tmp_path / "events").write_text("[]")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        page.browser.get(f"http://127.0.0.1:{server.server_port}/")
        page.wait_for("#problems summary", "^77 nodes failed, in rack-2$")
        server.shutdown()
    assert (len(page.texts("#racks button")), len(page.texts("#shards button"))) == (540, 180)
    assert (
        page.browser.execute_script("return document.getElementById('shards').getBoundingClientRect().bottom")
        < 1000
    )
