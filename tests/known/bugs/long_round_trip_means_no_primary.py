"""Every datagram takes 270 ms (--control: 230 ms), and node-timeout is raised to suit. All nodes are killed and started again."""

import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from kit import CONTROL, QUORATE, C, Error, ask, end, shim, status, tool, until

AHEAD = """#include <time.h>
#include <dlfcn.h>
#include <stdlib.h>
int clock_gettime(clockid_t c, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *); static long by; if (!real) { by = atol(getenv("AHEAD")); real = dlsym(RTLD_NEXT, "clock_gettime"); }
  int r = real(c, t); if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) {
    long ns = t->tv_sec * 1000000000L + t->tv_nsec + by * 1000000L; t->tv_sec = ns / 1000000000L; t->tv_nsec = ns % 1000000000L; }
  return r; }"""


class Fleet:
    """Nodes by port. The rack is the port modulo 3, and each process has its port as its group."""

    def __init__(self, host=lambda p: f"h{p}", ahead=lambda p: 0, flags=()):
        self.host, self.ahead, self.flags, self.procs, self.binary = host, ahead, flags, {}, {}

    def __enter__(self):
        self.root, self.rings = Path(tempfile.mkdtemp()), Path(tempfile.mkdtemp(dir="/dev/shm"))
        self.env = shim(self.root, AHEAD)
        return self

    def __exit__(self, *_):
        self.kill(list(self.procs))
        shutil.rmtree(self.root)
        shutil.rmtree(self.rings)

    def start(self, ps):
        for p in ps:
            (self.rings / str(p)).mkdir(exist_ok=True)
            log = open(self.root / f"{p}.log", "a")
            argv = [
                self.binary.get(p, QUORATE),
                "node",
                "--dir",
                self.root / str(p),
                "--port",
                p,
                "--rack",
                "abc"[p % 3],
                "--host",
                self.host(p),
                "--maxmemory",
                "200mb",
                "--ring-folder",
                self.rings / str(p),
                "--join",
                "127.0.0.1:9000,127.0.0.1:9001,127.0.0.1:9002",
                *self.flags,
            ]
            self.procs[p] = subprocess.Popen(
                list(map(str, argv)),
                stdout=log,
                stderr=log,
                group=p,
                env={**self.env, "AHEAD": str(int(1000 * self.ahead(p)))} if self.ahead(p) else None,
            )

    def signal(self, ps, how):
        for p in ps:
            self.procs[p].send_signal(how)

    def kill(self, ps, how=9, power=False):
        if how == 9:
            self.signal(ps, 19)
        self.signal(ps, how)
        for p in ps:
            self.procs.pop(p).wait()
            if power:
                shutil.rmtree(self.rings / str(p))

    def create(self, ps, *flags):
        self.start(ps)
        code, text = tool("create", *(flags or ("--replicas", 2)), *(f"127.0.0.1:{p}" for p in ps))
        assert code == 0, text


def reply(port, *words):
    try:
        return ask(port, *words)
    except OSError as e:
        return Error(f"no reply: {e}")


def shards(port=9000):
    """Each range's ports, the primary's first."""
    return {(r[0], r[1]): [x[1] for x in r[2:]] for r in C(port)("CLUSTER", "SLOTS")}


def nft(rules):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip t {{ chain c {{ type filter hook input priority 0;\n{rules}\n}}\n}}",
    )


def heal():
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def show(port=9000):
    print(
        tool("status", f"127.0.0.1:{port}")[1],
        tool("events", f"127.0.0.1:{port}")[1][-3500:],
        sep="\n",
        flush=True,
    )


LATE = """#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <sys/socket.h>
struct p { struct timespec at; int fd; size_t n; socklen_t l; struct sockaddr_storage to; char b[]; };
static int q[2]; static ssize_t (*real)(int, const void *, size_t, int, const struct sockaddr *, socklen_t);
static void *run(void *_) { struct p *p; while (read(q[0], &p, 8) == 8) { clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &p->at, 0); real(p->fd, p->b, p->n, 0, (void *)&p->to, p->l); free(p); } return 0; }
ssize_t sendto(int fd, const void *b, size_t n, int f, const struct sockaddr *to, socklen_t l) {
  if (!real) { pthread_t t; real = dlsym(RTLD_NEXT, "sendto"); pipe(q); pthread_create(&t, 0, run, 0); }
  if (!to || to->sa_family != AF_INET || access(getenv("LATE_WHILE"), F_OK)) return real(fd, b, n, f, to, l);
  struct p *p = malloc(sizeof *p + n); clock_gettime(CLOCK_MONOTONIC, &p->at); p->at.tv_nsec += atol(getenv("LATE_MS")) * 1000000; p->at.tv_sec += p->at.tv_nsec / 1000000000; p->at.tv_nsec %= 1000000000;
  p->fd = fd; p->n = n; p->l = l; memcpy(&p->to, to, l); memcpy(p->b, b, n); write(q[1], &p, 8); return n; }"""
P = list(range(9000, 9009))
with Fleet(flags=["--node-timeout", "3s"]) as f, tempfile.TemporaryDirectory() as d:
    f.ahead = lambda p: 0.001
    f.env = {**shim(d, LATE), "LATE_WHILE": f"{d}/on", "LATE_MS": "230" if CONTROL else "270"}
    f.create(P)
    time.sleep(2)
    open(f"{d}/on", "w")
    time.sleep(2)

    def serves():
        return all(reply(9000, "SET", k, 1) == "OK" for k in "abc")

    assert serves()
    f.kill(P)
    f.start(P)
    t = time.time()
    right = until(serves, 35)
    end(
        right,
        f"after {time.time() - t:.0f} s: {reply(9000, 'SET', 'a', 1)}; {[p['text'] for p in status(9000)['problems']]}",
    )
