"""The audit of tickets, the SDKs and the gateway: trades under faults, heals, buys out the stock, then restores a backup.

After audit/tickets/build, run `unshare -Urm python3 -m audit.tickets.run FOLDER` at the root of the clone.
"""

import argparse
import contextlib
import gzip
import json
import queue
import sys
import threading
import time
from pathlib import Path

from ..processes import SCOPES, Device, make_token
from . import judge
from .clients import Gateway, Handheld, digest, keys
from .cluster import SMALL_LOGS, Cluster, wait_until
from .hardware import Network, spawn
from .history import BULK_ROWS, SEATS
from .workload import SEASON_S, Workload, catalog

SITES = SCOPES[1:]
# Name, interface, and whether its disk can fill. The others are on the machine's real disk.
HANDHELDS = [("till1", "json", True), ("till2", "json", False), ("till3", "python", True), ("till4", "python", False),
             ("till5", "kotlin", True), ("gate1", "json", False)]
SDK_GATES = {"east": ("gate2", "python", True), "west": ("gate2", "kotlin", True)}
# Outside the trade. It is sold before the backup, refunded after it, and sold again while there is no cluster.
SPARE_SEAT = {"scope": "east", "item": "seats-spare", "seats": SEATS[:1]}


class Recorder:
    """One clock for all. A request is noted before it is sent, and an answer after it has come."""

    def __init__(self, path):
        self.file, self.lock = gzip.open(path, "wt", 1), threading.Lock()

    def note(self, who, what, **fields):
        with self.lock:
            now = time.monotonic()
            if not self.file.closed:
                self.file.write(json.dumps({"at": now, "who": who, "what": what, **fields}) + "\n")
            return now

    def close(self):
        with self.lock:
            self.file.close()


def together(jobs):
    """Raises the first failure at once."""
    def attempt(function, *arguments):
        try:
            function(*arguments)
            failures.put(None)
        except Exception as failure:
            failures.put(failure)

    failures = queue.Queue()
    for job in jobs:
        spawn(attempt, *job)
    for _ in jobs:
        if failure := failures.get():
            raise failure


class Run:
    def __init__(self, given, note):
        self.given, self.note, self.backup = given, note, given.folder / "backup"
        self.cluster = Cluster(given, Network(given.port), note, SMALL_LOGS if given.small_logs else {})
        self.handhelds = [Handheld(self.cluster, f"{site}-{name}", site, kind, can_fill, is_gate="gate" in name)
                          for site in SITES for name, kind, can_fill in [*HANDHELDS, SDK_GATES[site]]]
        self.gateways = [Gateway(self.cluster, f"{site}-web", site, "gateway", site == "east", port=given.port + 98 + n) for n, site in enumerate(SITES)]
        self.clients, self.operators = self.handhelds + self.gateways, {site: self.operator(site) for site in SITES}
        self.workload = Workload(given.seed, seasons=given.seconds // SEASON_S)
        self.items = catalog(self.workload.seasons)

    def operator(self, site):
        data, token = self.given.folder / f"{site}-operator", make_token(self.given.binary, self.cluster.folder, site, f"{site}-operator", "operator")
        return Device(self.given.binary, data, f"{data}.witness", token, f"{data}.log")

    def open(self):
        for scope in SCOPES:
            assert self.operators["east"].call("create_items", scope=scope, items=self.items) is not None
        assert self.operators["east"].call("watch", scope="tour", prefix="bulk/") is not None
        for _ in range(BULK_ROWS):
            self.workload.add_bulk(self.operators["east"])
        for client in self.clients:
            client.start()
        together([(client.wait_until_open,) for client in self.clients])
        for gateway in self.gateways:
            spawn(gateway.follow, "rows", 8)
            spawn(gateway.follow, "sales", 1)
        assert self.operators["east"].call("create_items", scope="east", items=[{"item": SPARE_SEAT["item"], "seats": [SEATS]}]) is not None
        self.spare_sale = self.sell_spare_seat()
        assert self.handhelds[0].call("sync", timeout_ms=60_000) is not None

    def sell_spare_seat(self):
        request = self.workload.sale(self.handhelds[0], [SPARE_SEAT | {"price": next(self.workload.numbers)}]) | {"wait_ms": 30_000}
        assert self.handhelds[0].call("sell", **request)["outcome"] == "confirmed"
        return request["sale"]

    def refund_spare_seat(self):
        assert self.handhelds[0].call("refund", sale=self.spare_sale, lines=["1"])

    def trade(self):
        def add_bulk():
            while time.time() < until:
                self.workload.add_bulk(self.operators["east"])
                time.sleep(0.08)

        def export_and_back_up():
            while time.time() < until:
                time.sleep(5)
                for site in SITES:
                    self.export(site)
                if time.time() > until - self.given.seconds / 2 and not self.backup.exists():
                    self.cluster.command("backup", self.backup, check=False)

        self.workload.began, until = time.time(), time.time() + self.given.seconds
        jobs = [(self.workload.work, client, until) for client in self.handhelds * 2 + self.gateways * 6] + [(add_bulk,), (export_and_back_up,)]
        together(jobs + [(node.suffer, until) for node in [self.cluster, *self.clients]])
        self.cluster.wait_until_repaired()

    def export(self, site, what="export"):
        if books := self.cluster.export(site):
            self.note(site, what, orders=books["orders"], ledger=books["ledger"], digest=digest(books["rows"]), **keys(books["rows"]))
        return books

    def settle(self):
        def end_shift(client):
            client.wait_until_open()
            if client.kind == "gateway":
                return wait_until(lambda: (client.request("GET", "/v1/status")[1] or {}).get("synced"), f"{client.name} is synced")
            wait_until(lambda: client.call("status")["pending"] == 0, f"{client.name} has settled")
            client.call("hand_back")
            assert client.call("sync", timeout_ms=180_000) is not None, f"{client.name} cannot sync"

        together([(end_shift, client) for client in self.clients])

    def buy_out(self):
        def buy(client, share):
            for scope, item in share:
                self.workload.buy_out(client, scope, item)

        jobs = []
        for site, scopes in (("east", ["east", "tour"]), ("west", ["west"])):
            buyers = [client for client in self.handhelds if client.home == site]
            scarce = [(scope, item) for scope in scopes for item in self.items[:-1]]
            jobs += [(buy, client, scarce[n::len(buyers)]) for n, client in enumerate(buyers)]
        together(jobs)

    def take_stock(self):
        """Nothing is being written. Replicas get a minute to agree, and the streams' readers time to come back."""
        self.settle()
        for site in SITES:
            local = [client for client in self.handhelds if client.home == site]
            with contextlib.suppress(AssertionError):
                wait_until(lambda: len({client.digest() for client in local}) == 1, "they agree", limit_s=60)
        time.sleep(15)
        for client in self.handhelds:
            client.note("digest", digest=client.digest())
        for site in SITES:
            assert self.export(site, "final export")
        for scope in SCOPES:
            self.note(scope, "stock", items=self.operators.get(scope, self.operators["east"]).call("stock", scope=scope)["items"])
        for server in self.cluster.servers.values():
            self.note(f"server{server.number}", "counters", counters=server.status()["counters"])

    def restore(self):
        """Tills sell while there is no cluster. Once they have synced with the new one, they try the frozen stock."""
        def sell(client):
            client.call("sell", **self.workload.sale(client, [{"scope": client.home, "item": "plenty-0", "count": 1, "price": 1}]) | {"wait_ms": 1000})

        for client in self.handhelds:
            client.call("hold", scope=client.home, item="plenty-0", count=3, wait_ms=10_000)
        assert self.handhelds[0].call("hold", **SPARE_SEAT, wait_ms=10_000)["outcome"] == "held"
        self.cluster.stop()
        self.sell_spare_seat()
        together([(sell, client) for client in self.handhelds])
        with self.cluster.network.cut(lambda caller, _: not caller.startswith("server")):
            self.cluster.restore(self.backup)
            for site in SITES:
                assert self.export(site, "backup export")
        self.settle()
        self.note("audit", "phase", phase="frozen")
        together([(sell, client) for client in self.handhelds])

    def phases(self):
        for phase in (self.open, self.trade, self.settle, self.take_breath, self.buy_out, self.refund_spare_seat, self.take_stock, self.restore, self.take_stock):
            self.note("audit", "phase", phase=phase.__name__)
            phase()

    def take_breath(self):
        """Refunded units are free "a moment" after the refund is received. The audit allows 10 s."""
        time.sleep(10)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/audit/seamline").resolve(), help="with the SDKs' builds beside it")
    parser.add_argument("--port", type=int, default=16000, help="the first of 100")
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--seed", default="1")
    parser.add_argument("--small-logs", action="store_true")
    given = parser.parse_args()
    given.folder.mkdir(parents=True)
    recorder = Recorder(given.folder / "record.gz")
    run = Run(given, recorder.note)
    try:
        run.phases()
    finally:
        recorder.close()
        for node in [*run.clients, *run.operators.values(), *run.cluster.servers.values()]:
            node.process.kill()
    sys.exit(judge.main(given.folder / "record.gz"))


if __name__ == "__main__":
    main()
