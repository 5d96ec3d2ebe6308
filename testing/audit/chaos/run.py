"""A drawn cluster under overlapping faults of servers, links and handhelds, with the store's devices beside a box office."""

import argparse
import contextlib
import random
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from ..rig.drivers import Driver
from ..rig.hardware import Disk
from ..rig.record import Recorder
from ..rig.threads import together, wait_until
from ..verdict import Verdict
from . import clocks
from .closing import PATIENCE_MS, Closing, must
from .disasters import KINDS, OF_REGIONS, OF_RESTORES, Disaster
from .handhelds import Gate, Staff, Till
from .history import CURRENCIES, PLENTY, SITES
from .links import Links
from .regions import REGION_FAULTS, RegionalCluster
from .servers import FAULTS, DrawnCluster
from .trade import Trade

Job = Callable[[float], None]
SHORT = ["--seconds", "25", "--tills", "3", "--devices", "2", "--grace-s", "inf"]
# A record that has what every forgery needs, which a short run's may not. Its signed codes are replaced by their hashes.
SAMPLE = Path(__file__).with_name("sample")
# A recovery and a lost region's roll call wait for good for a handheld that has had one of these.
OF_DISKS = ("old_disk", "empty_disk", "change_site")


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--tills", type=int, default=8)
    parser.add_argument("--devices", type=int, default=4, help="those of `store`")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT", help=f"of servers: {', '.join(FAULTS)}")
    parser.add_argument("--disaster", nargs="+", choices=["none", *KINDS], default=["none"], help="of several, seeds take each in turn")
    parser.add_argument("--grace-s", type=float, default=5, help="how long after its `wait_ms` a claim may be answered")


class Run:
    def __init__(self, given: argparse.Namespace, cluster: DrawnCluster, disaster: str) -> None:
        self.given = given
        self.cluster = cluster
        self.trade = Trade(given.seed)
        self.links = Links(cluster)
        self.load: subprocess.Popen[bytes] | None = None
        self.draw = random.Random(f"{given.seed}/run")
        role = self.draw.choice(["member", "staff", "staff"])
        self.offices = [Staff(cluster, f"{site}-office", site, "operator") for site in SITES]
        self.gates = [Gate(cluster, f"gate{number}", SITES[number % 2], role) for number in range(4)]
        self.tills = [Till(cluster, f"till{number}", SITES[number % 2], role) for number in range(given.tills)]
        self.van = Staff(cluster, "van", SITES[0], role)
        self.staff = [*self.offices, *self.gates, *self.tills, self.van]
        self.mislaid = Staff(cluster, "mislaid", SITES[1], role)
        self.disaster = KINDS[disaster](cluster, self.trade, disaster) if disaster in KINDS else None
        self.freezes_stock = disaster not in ("none", "outage")
        self.server_faults = [fault for fault in given.faults if fault != "full_disk" or given.may_mount]
        self.server_faults += REGION_FAULTS * 3 if disaster in OF_REGIONS else []
        for staff in cluster.clients:
            staff.keeps_token = disaster in OF_RESTORES

    def store(self, *options: object) -> Driver:
        """A restore gives the cluster another directory, so each phase has a driver of its own."""
        return Driver(self.cluster, "store", Disk(self.given.folder / "devices"), "--devices", self.given.devices, *options)

    def open(self) -> None:
        """One handheld takes some rights, and is never seen again."""
        for staff in self.cluster.clients:
            staff.start()
        together([(staff.wait_until_open,) for staff in self.cluster.clients])
        plenty = PLENTY | {"count": 4000}
        wait_until(lambda: self.trade.create(self.offices[0], plenty, PATIENCE_MS), "there is stock")
        self.trade.items.append(plenty)
        assert must(self.mislaid, "hold", **PLENTY, count=7, wait_ms=60_000)["outcome"] == "held"
        self.mislaid.stop()
        self.mislaid.is_gone = True
        for site, currency in CURRENCIES.items():
            must(self.offices[0], "set_currency", scope=site, currency=currency)
        together([(must, staff, "sync") for staff in [self.offices[0], *self.tills]])
        self.store().run("stock")

    def jobs(self) -> list[Job]:
        acts = [(self.van, self.trade.at_van), *((office, self.trade.at_office) for office in self.offices)]
        acts += [*((gate, self.trade.at_gate) for gate in self.gates), *((till, self.trade.at_till) for till in self.tills)]
        return [partial(self.trade.work, staff, its_acts) for staff, its_acts in acts]

    def harms(self) -> list[Job]:
        return [partial(self.cluster.suffer, faults=self.server_faults), self.links.suffer, *(staff.suffer for staff in self.staff)]

    def load_the_store(self, until: float, *options: object) -> None:
        self.load = self.store("--seconds", until - time.time(), *options).start_load()
        assert self.load.wait() == 0, "the driver of the store's devices failed"

    def trade_under_faults(self, seconds: float) -> None:
        until = time.time() + seconds
        trade_until = until - self.draw.choice([0, 0, seconds / 5])
        together([*((job, trade_until) for job in self.jobs()), *((job, until) for job in [*self.harms(), self.load_the_store])])
        self.cluster.wait_until_repaired()

    def trade_through(self, disaster: Disaster) -> None:
        """Trade and faults go on, a spell at a time, for as long as the disaster takes."""
        def keep_up(job: Job, spell_s: float) -> None:
            while not is_over.is_set():
                job(time.time() + spell_s)

        def strike() -> None:
            disaster.strike()
            is_over.set()

        def load_the_store(until: float) -> None:
            self.load_the_store(until, *(["--enrolled", "--fault-gap-s", 0] if self.freezes_stock else []))

        is_over = threading.Event()
        together([(strike,), (keep_up, load_the_store, 15), *((keep_up, job, 2) for job in self.jobs()),
                  *((keep_up, harm, 22) for harm in self.harms())])

    def live_through(self, disaster: Disaster) -> None:
        """Before a loss or a restore, the operator has revoked the devices that are gone."""
        if self.freezes_stock:
            self.store().run("settle")
            for name in (self.mislaid.name, "east/operator"):
                self.cluster.command("cluster", "revoke", name)
            spared = (*OF_DISKS, "revoke") if disaster.name in OF_RESTORES else OF_DISKS
            for staff in self.staff:
                staff.FAULTS = {fault: weight for fault, weight in staff.FAULTS.items() if fault not in spared}
        self.trade_through(disaster)
        if self.freezes_stock:
            for staff in self.staff:
                del staff.FAULTS
            for staff in disaster.handhelds():
                staff.keeps_token = False
                staff.kill()  # A run that has started over names its new holder only at its next start.
                staff.wait_until_open()
        self.trade_under_faults(self.given.seconds / 3)

    def close(self) -> None:
        self.store().run("settle")
        self.cluster.command("cluster", "revoke", self.mislaid.name)
        self.cluster.command("cluster", "release", self.mislaid.name, "--accept-selling-twice")
        if self.freezes_stock:
            self.cluster.release_frozen()
        self.store().run("final")
        Closing(self.cluster, self.trade, self.offices, self.freezes_stock).run(self.van)

    def play(self) -> None:
        try:
            self.open()
            if self.disaster:
                self.live_through(self.disaster)
            else:
                self.trade_under_faults(self.given.seconds)
            self.close()
        finally:
            if self.load:
                self.load.kill()


def run(given: argparse.Namespace, _verdict: Verdict) -> None:
    if not clocks.LIBRARY:
        print("libfaketime is not installed, so every clock stays true.")
    disaster = given.disaster[int(given.seed) % len(given.disaster) if len(given.disaster) > 1 else 0]
    kind = RegionalCluster if disaster in OF_REGIONS else DrawnCluster
    with contextlib.closing(Recorder(given.folder / "chaos.record")) as recorder, kind(given, recorder.note) as cluster:
        print(f"with {len(cluster.servers)} servers and the disaster {disaster}", flush=True)
        cluster.note("operator", "founded", hosts=cluster.hosts, regions=cluster.regions, grace_s=given.grace_s)
        Run(given, cluster, disaster).play()
