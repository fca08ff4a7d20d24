"""python celery_jobs.py work|queue PORT   See ../test_gateway_clients.py."""

import itertools
import os
import sys
import time

from celery import Celery

role, port = sys.argv[1:]
url = f"redis://127.0.0.1:{port}"
app = Celery("jobs", broker=url, backend=url)
app.conf.broker_transport_options = app.conf.result_backend_transport_options = {"global_keyprefix": "{q}"}


@app.task(name="job")
def job(number):
    os.write(1, b"ok %d\n" % number)


if role == "work":
    app.worker_main(["worker", "--concurrency=2", "--loglevel=warning"])
else:
    for number in itertools.count(1):
        job.delay(number)
        print("ok", number, flush=True)
        time.sleep(0.002)
