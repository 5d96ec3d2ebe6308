"""A drawn cluster under overlapping faults of servers, links and handhelds, with the store's devices beside a box office."""

import argparse
import contextlib
import random
import time
from pathlib import Path

from ..rig.drivers import Driver
from ..rig.hardware import Disk
from ..rig.record import Recorder
from ..rig.threads import together, wait_until
from ..verdict import Verdict
from . import clocks
from .closing import PATIENCE_MS, Closing, must
from .handhelds import Gate, Staff, Till
from .history import PLENTY, SITES
from .links import Links
from .servers import FAULTS, DrawnCluster
from .trade import Trade

SHORT = ["--seconds", "25", "--tills", "3", "--devices", "2", "--grace-s", "inf"]
# A record that has what every forgery needs, which a short run's may not. Its signed codes are replaced by their hashes.
SAMPLE = Path(__file__).with_name("sample")


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--tills", type=int, default=8)
    parser.add_argument("--devices", type=int, default=4, help="those of `store`")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="FAULT", help=f"of servers: {', '.join(FAULTS)}")
    parser.add_argument("--grace-s", type=float, default=5, help="how long after its `wait_ms` a claim may be answered")


class Run:
    def __init__(self, given: argparse.Namespace, cluster: DrawnCluster) -> None:
        self.given = given
        self.cluster = cluster
        self.trade = Trade(given.seed)
        self.draw = random.Random(f"{given.seed}/run")
        role = self.draw.choice(["member", "staff", "staff"])
        self.offices = [Staff(cluster, f"{site}-office", site, "operator") for site in SITES]
        self.gates = [Gate(cluster, f"gate{number}", SITES[number % 2], role) for number in range(4)]
        self.tills = [Till(cluster, f"till{number}", SITES[number % 2], role) for number in range(given.tills)]
        self.van = Staff(cluster, "van", SITES[0], role)
        self.staff = [*self.offices, *self.gates, *self.tills, self.van]
        self.mislaid = Staff(cluster, "mislaid", SITES[1], role)
        self.store = Driver(cluster, "store", Disk(given.folder / "devices"), "--seconds", given.seconds, "--devices", given.devices)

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
        self.store.run("stock")

    def trade_under_faults(self) -> None:
        until = time.time() + self.given.seconds
        trade_until = until - self.draw.choice([0, 0, self.given.seconds / 5])
        work = [(self.trade.work, self.van, self.trade.at_van, trade_until)]
        work += [(self.trade.work, office, self.trade.at_office, trade_until) for office in self.offices]
        work += [(self.trade.work, gate, self.trade.at_gate, trade_until) for gate in self.gates]
        work += [(self.trade.work, till, self.trade.at_till, trade_until) for till in self.tills]
        faults = [fault for fault in self.given.faults if fault != "full_disk" or self.given.may_mount]
        harm = [(self.cluster.suffer, until, faults), (Links(self.cluster).suffer, until), *((staff.suffer, until) for staff in self.staff)]
        with self.store.start_load() as load:
            try:
                together([*work, *harm])
                assert load.wait() == 0, "the driver of the store's devices failed"
            finally:
                load.kill()
        self.cluster.wait_until_repaired()

    def close(self) -> None:
        self.store.run("settle")
        self.store.run("final")
        self.cluster.command("cluster", "revoke", self.mislaid.name)
        self.cluster.command("cluster", "release", self.mislaid.name, "--accept-selling-twice")
        Closing(self.cluster, self.trade, self.offices).run(self.van)


def run(given: argparse.Namespace, _verdict: Verdict) -> None:
    if not clocks.LIBRARY:
        print("libfaketime is not installed, so every clock stays true.")
    with contextlib.closing(Recorder(given.folder / "chaos.record")) as recorder, DrawnCluster(given, recorder.note) as cluster:
        cluster.note("operator", "founded", hosts=cluster.hosts, grace_s=given.grace_s)
        this = Run(given, cluster)
        this.open()
        this.trade_under_faults()
        this.close()
