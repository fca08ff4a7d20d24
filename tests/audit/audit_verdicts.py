"""Which findings break which promise, and which count shows that a scenario exercised it."""

from collections import namedtuple

Promise = namedtuple("Promise", "text kinds count unit")
LOSSES = "lost revived invented"
ANSWERS = "stale dirty misplaced wrong watch expiry twice"
ANY = f"{LOSSES} {ANSWERS} refused fence served stuck operator"

EVERYWHERE = [
    Promise("1: no acknowledged write is lost", LOSSES, "writes", "writes"),
    Promise("2: each key is linearizable", ANSWERS, "ok", "answers"),
    Promise("3: one writer in an epoch, which never falls", "fence", "fences", "tokens"),
    Promise("5: writes within 10 s, then healed and equal copies", "stuck operator", "episodes", "episodes"),
    Promise("each decision has a majority of the voters", "majority", "decisions", "decisions"),
    Promise("a refused request did not happen", "refused odd", "refused", "refusals"),
    Promise("a pipeline keeps its order", "order", "pipelined", "requests"),
    Promise("ONCE runs once, and repeats its reply", "once", "onces", "requests"),
    Promise("a gateway runs a write once, and hides a failover", "gateway twice", "gateway ok", "answers"),
    Promise("a read at a replica is fresh", "stale dirty", "replica ok", "reads"),
    Promise("a queue's jobs come out once and in turn", "overtaken twice lost", "jobs", "jobs"),
    Promise("a scan misses nothing", "skipped cursor", "scans", "scans"),
    Promise(
        "a message comes once and in order, or a close", "missed echo shuffled deaf", "deliveries", "heard"
    ),
    Promise("no message tells of a write that is not safe", "rumour early", "heard message", "heard"),
    Promise("a client's cache is told of each change", "cache", "invalidations", "changes"),
    Promise("the judges notice planted faults", "blind", "planted", "faults"),
]
AIMS = {
    "dead-shard": Promise("4: a dead shard fails only its own slots", "served stuck", "dead_shard", "shard"),
    "planned": Promise("planned work leaves no write in doubt", "planned", "rolling_restart", "of each kind"),
    "eviction": Promise("only evictable keys are evicted", "evicted revived", "eviction", "full shard"),
    "logins": Promise("a revoked password stays revoked", "rights revoked", "revoke_password", "password"),
    "loggers": Promise("a logger's writes outlast a third failure", ANY, "logged writes", "writes"),
    "power-cuts": Promise("a power cut needs no dark machine back", ANY, "dark machines", "machines"),
    "seals": Promise("an older folder or disk is not served", ANY, "older folders", "folders"),
    "shedding": Promise("only a flood is shed, and what is shed has not run", "shed", "shed", "shed"),
    "threads": Promise("I/O threads change no answer", f"{ANY} order gateway shed", "io_ms", "ms in them"),
    "zones": Promise("writes go on without a zone", f"{ANY} gateway", "primaries in lost zones", "primaries"),
    "moments": Promise("a restored moment is exact and whole", "moment", "moments", "moments"),
    "match": Promise("--match restores those keys and no others", "match", "matched keys", "keys"),
    "standby": Promise("a forced promotion keeps confirmed writes", "standby", "confirmed", "writes"),
    "stale-reads": Promise("a standby shows states that its source had", ANSWERS, "stale ok", "reads"),
    "swaps": Promise("a swap of roles loses nothing", f"{ANY} planned", "swap_roles", "of each kind"),
}


def kind_of(finding):
    return finding.split(":")[0]


def verdicts(aims, totals, findings):
    """Yields a verdict and a line for each promise, and for any finding that belongs to none of them."""
    unclaimed = set(map(kind_of, findings))
    for promise in [*EVERYWHERE, *(AIMS[aim] for aim in aims)]:
        kinds, count = promise.kinds.split(), totals.get(promise.count, 0)
        unclaimed -= set(kinds)
        if broken := [finding for finding in findings if kind_of(finding) in kinds]:
            yield "BROKEN", f"{promise.text}: {len(broken)} findings, such as {broken[0][:300]}"
        else:
            yield "held" if count else "UNTESTED", f"{promise.text:54}{count:8,} {promise.unit}"
    for kind in sorted(unclaimed):
        yield "BROKEN", next(finding for finding in findings if kind_of(finding) == kind)[:300]
