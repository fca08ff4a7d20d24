"""The load and the rounds of promises.py, which add publishers, caches and planted faults to those of audit.py."""

import contextlib
import threading
from collections import Counter

from audit_caches import Caches, check_caches
from audit_delivery import Delivery, check_delivery
from audit_flood import is_shed
from audit_forgeries import forgeries
from audit_model import LIBRARY, SCRIPT
from audit_rounds import Rounds
from audit_traffic import Traffic
from audit_wire import Client

SUBSCRIBED_NODES = 12


class WideTraffic(Traffic):
    def __init__(self, addresses, **options):
        super().__init__(list(addresses), **options)
        self.listeners.nodes = addresses[:SUBSCRIBED_NODES]
        self.delivery, self.caches, self.tally = Delivery(f"lane-{self.tags[0]}-"), Caches(), Counter()

    def start(self, load_scripts=True):
        if load_scripts:  # On every shard, since the tags of a later round may fall on others.
            with contextlib.closing(self.through(self.gateways[0])) as client:
                client.insist([("SCRIPT", "LOAD", SCRIPT), ("FUNCTION", "LOAD", "REPLACE", LIBRARY)])
        super().start(load_scripts=False)
        for address in self.listeners.nodes + self.gateways:
            threading.Thread(target=self.delivery.listen, args=(address,), daemon=True).start()
        for tag in self.tags[::2]:
            for client in (Client(list(self.addresses), 25), self.through(self.gateways[0])):
                self._spawn(self._repeat, client, tag, self.delivery.publish, 4 * self.pause)
            for client in (Client(self.addresses, 1), self.through(self.gateways[0])):
                self._spawn(self._repeat, client, tag, self.caches.cache_and_change, 4 * self.pause)

    def must_find(self, kind, findings):
        """The findings are those on a record in which a fault of this kind has been planted."""
        self.tally["planted"] += 1
        if not any(finding.startswith(kind) for finding in findings):
            self.complaints.append(f"blind: a planted fault of the kind '{kind}' went unnoticed")


class WideRounds(Rounds):
    kind_of_load = WideTraffic

    def judge_record(self, final, lossy):
        load, delivery, caches = self.load, self.load.delivery, self.load.caches.record
        delivery.finish()
        found = super().judge_record(final, lossy)
        found += check_delivery(delivery.sent, delivery.subscriptions)
        found += check_caches(caches)
        found += [f"shed: a client that waits for its replies: {op}" for op in load.ops if is_shed(op.reply)]
        self.totals.update(
            deliveries=sum(len(subscription.heard) for subscription in delivery.subscriptions),
            invalidations=len(caches),
            fences=sum(bool(op.fence) for op in load.ops),
            pipelined=sum(bool(op.turn) for op in load.ops),
        )
        if not lossy:
            for kind, findings in [*forgeries(load.ops, final, eras=load.eras), *delivery.forgeries()]:
                load.must_find(kind, findings)
            for cached in caches[:1]:
                load.must_find("cache", check_caches([cached._replace(ending=None)]))
        return found

    def report(self, found):
        self.totals.update(self.load.tally)
        super().report(found)
