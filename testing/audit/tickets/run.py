"""Tickets, the SDKs and the gateway: trades under faults, heals, buys out the stock, then restores a backup."""

import contextlib
import time

from ..rig.cluster import OVERLAPPING_HOSTS, Cluster
from ..rig.hardware import DeviceFiles, Disk
from ..rig.processes import SCOPES, Device, make_token
from ..rig.record import Recorder
from ..rig.threads import spawn, together, wait_until
from .clients import Desk, Shop, Till, digest, keys
from .history import BULK_ROWS, BULK_WRITTEN, SEATS
from .workload import SEASON_S, Workload, catalog

SMALL_LOGS = {"segment_bytes": 1 << 18, "log_bytes_min": 1 << 19, "log_bytes_max": 1 << 21, "checkpoint_interval_ms": 1000,
              "recent_bytes": 1 << 15, "page_bytes": 1 << 14}
FAULTS = ["kill", "kill_three", "pause", "cut_off", "cut_from_peers", "empty_disk", "old_disk", "full_disk", "move", "replace"]
SHORT = ["--seconds", "22", "--few-handhelds", "--allow-late-backup"]
SITES = SCOPES[1:]
SETTLING_S = 15
# Name, interface, and whether its disk can fill. The others are on the machine's real disk.
HANDHELDS = [("till1", "json", True), ("till2", "json", False), ("till3", "python", True), ("till4", "python", False),
             ("till5", "kotlin", True), ("gate1", "json", False)]
SDK_GATES = {"east": ("gate2", "python", True), "west": ("gate2", "kotlin", True)}
FEW_HANDHELDS = [("till1", "json", True), ("till3", "python", True), ("gate1", "json", False)]
# Outside the trade. It is sold before the backup, refunded after it, and sold again while there is no cluster.
SPARE_SEAT = {"scope": "east", "item": "seats-spare", "seats": SEATS[:1]}


class Run:
    def __init__(self, given, cluster):
        self.given, self.cluster, self.note, self.backup = given, cluster, cluster.note, given.folder / "backup"
        self.last_backup = given.folder / "last-backup"
        self.handhelds = [Till(cluster, f"{site}-{name}", site, kind, can_fill, is_gate="gate" in name) for site in SITES
                          for name, kind, can_fill in (FEW_HANDHELDS if given.few_handhelds else [*HANDHELDS, SDK_GATES[site]])]
        self.gateways = [Shop(cluster, f"{site}-web", site, "gateway", site == "east") for site in SITES]
        self.clients, self.operators = self.handhelds + self.gateways, {site: self.operator(site) for site in SITES}
        cluster.clients += self.operators.values()
        self.workload = Workload(given.seed, seasons=given.seconds // SEASON_S)
        self.items = catalog(self.workload.seasons)

    def operator(self, site):
        data, token = self.given.folder / f"{site}-operator", make_token(self.given.binary, self.cluster.folder, site, f"{site}-operator", "operator")
        return Device(self.given.binary, DeviceFiles(data, None), token, f"{data}.log")

    def open(self):
        for scope in SCOPES:
            self.operators["east"].insist("create_items", scope=scope, items=self.items)
        assert self.operators["east"].call("watch", scope="tour", prefix="bulk/") is not None
        for _ in range(BULK_ROWS):
            self.workload.add_bulk(self.operators["east"])
        assert self.operators["east"].call("commit", edits=[{"scope": "tour", "set": BULK_WRITTEN, "value": "yes"}])
        for client in self.clients:
            client.start()
        together([(client.wait_until_open,) for client in self.clients])
        for gateway in self.gateways:
            spawn(gateway.follow, "rows", 8)
            spawn(gateway.follow, "sales", 1)
        self.operators["east"].insist("create_items", scope="east", items=[{"item": SPARE_SEAT["item"], "seats": [SEATS]}])
        self.spare_sale = self.sell_spare_seat()
        assert self.handhelds[0].call("sync", timeout_ms=60_000) is not None

    def sell_spare_seat(self):
        request = self.workload.sale(self.handhelds[0], [SPARE_SEAT | {"price": next(self.workload.numbers)}]) | {"wait_ms": 30_000}
        assert self.handhelds[0].call("sell", **request)["outcome"] == "confirmed"
        return request["sale"]

    def refund_spare_seat(self):
        """After a backup at rest. Its desk never calls again, so the restore loses the refund, and nothing else."""
        self.settle()
        self.cluster.command("backup", self.last_backup)
        desk = Desk(self.cluster, "east-desk", "east", "json", False, is_gate=False)
        desk.start()
        desk.wait_until_open()
        assert desk.call("refund", sale=self.spare_sale, lines=["1"]) and desk.call("sync", timeout_ms=60_000) is not None
        desk.stop()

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
        faults = [fault for fault in FAULTS if fault != "full_disk" or self.given.may_mount]
        together(jobs + [(self.cluster.suffer, until, faults)] + [(client.suffer, until) for client in self.clients])
        self.cluster.wait_until_repaired()
        if not self.backup.exists():
            assert self.given.allow_late_backup, "every try at a backup under faults failed"
            self.cluster.command("backup", self.backup)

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

    def report_stock(self, what):
        for scope in SCOPES:
            self.note(scope, what, items=self.operators.get(scope, self.operators["east"]).call("stock", scope=scope)["items"])

    def take_stock(self):
        """Nothing is being written. Replicas get a minute to agree, and the streams' readers time to come back."""
        self.settle()
        for site in SITES:
            local = [client for client in self.handhelds if client.home == site]
            with contextlib.suppress(AssertionError):
                wait_until(lambda: len({client.digest() for client in local}) == 1, "they agree", limit_s=60)
        time.sleep(SETTLING_S)
        for client in self.handhelds:
            client.note("digest", digest=client.digest())
        for site in SITES:
            assert self.export(site, "final export")
        self.report_stock("stock")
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
            self.cluster.command("cluster", "recovery", "--accept-losing-edits")
            for site in SITES:
                assert self.export(site, "backup export")
            time.sleep(SETTLING_S)
            self.report_stock("backup stock")
            self.cluster.stop()
            self.cluster.restore(self.last_backup)
            self.cluster.command("cluster", "recovery", "--accept-losing-edits")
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


def add_options(parser):
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--few-handhelds", action="store_true", help="6 and not 14")
    parser.add_argument("--allow-late-backup", action="store_true", help="back up after the trade if faults spoil every try, as they can in a short run")
    parser.add_argument("--small-logs", action="store_true")


def run(given, _verdict):
    with contextlib.closing(Recorder(given.folder / "tickets.record")) as recorder:
        tuning = SMALL_LOGS if given.small_logs else {}
        with Cluster(given, OVERLAPPING_HOSTS, tuning, recorder.note, lambda path: Disk(path, given.may_mount)) as cluster:
            Run(given, cluster).phases()
