"""Reservations, transfers, voids and closed items: tills fight over a few seats under faults, and a gate then scans every code."""

import contextlib
import itertools
import random
import time

from ..rig.clients import Handheld
from ..rig.cluster import OVERLAPPING_HOSTS, Cluster
from ..rig.hardware import DeviceFiles, Disk
from ..rig.processes import SCOPES, Device, make_token
from ..rig.record import Recorder
from ..rig.threads import together, wait_until
from ..tickets.run import FAULTS
from .judge import CLOSING, DAY, SITE_WITH_SOUND_DISKS, UNITS

SHORT = ["--seconds", "25", "--tills", "2"]
SITES = SCOPES[1:]
SEATS = [f"A{number}" for number in range(UNITS)]
# Lost disks take seats with them, so fresh ones go on sale this often.
SEASON_S = 4


def note_line(note, run, direction, line):
    if "event" not in line:
        note(direction, id=f"{run}/{line['id']}", line=line)


class Till(Handheld):
    def __init__(self, cluster, name, home, can_fill):
        super().__init__(cluster, name, home, "json", can_fill)
        if home == SITE_WITH_SOUND_DISKS:
            self.FAULTS = {fault: weight for fault, weight in self.FAULTS.items() if fault not in ("old_disk", "empty_disk")}

    def open(self, lines):
        while lines.call("watch_orders", day=DAY, events=False) is None:
            if lines.is_dead:
                return
            time.sleep(0.5)
        self.link = lines

    def hear(self, run, direction, line):
        self.has_opened = True
        note_line(self.note, run, direction, line)


class Run:
    def __init__(self, given, cluster):
        self.given, self.cluster, self.numbers = given, cluster, itertools.count(1)
        self.tills = [Till(cluster, f"{site}-till{number}", site, number % 2 == 0) for site in SITES for number in range(given.tills)]
        self.offices = {site: self.office(site) for site in SITES}
        self.sold, self.codes = {site: [] for site in SITES}, {site: {} for site in SITES}
        self.seasons = range(given.seconds // SEASON_S + 1)

    def office(self, site):
        def note(what, **fields):
            self.cluster.note(name, what, **fields)

        name, folder = f"{site}-office", self.given.folder
        token = make_token(self.given.binary, self.cluster.folder, site, name, "operator")
        office = Device(self.given.binary, DeviceFiles(folder / name, None), token, folder / f"{name}.log",
                        lambda direction, line: note_line(note, name, direction, line))
        self.cluster.clients.append(office)
        return office

    def open(self):
        for scope in SCOPES:
            kind = {"seats": [SEATS]} if scope in SITES else {"count": UNITS}
            items = [{"item": f"season-{season}", **kind} for season in self.seasons] + [{"item": CLOSING, "count": 1_000_000}]
            self.offices["east"].insist("create_items", scope=scope, items=items)
        for till in self.tills:
            till.start()
        together([(till.wait_until_open,) for till in self.tills])

    def ask_for_codes(self, till, op, **fields):
        answer = till.call(op, codes=True, **fields) or {}
        self.codes[till.home] |= {code["code"]: None for code in answer.get("codes", [])}
        return answer

    def new_sale(self, till):
        return f"{till.home}/{DAY}/main/{next(self.numbers)}"

    def check_out(self, till, draw):
        item, sale = f"season-{min(int((time.time() - self.began) // SEASON_S), self.seasons[-1])}", self.new_sale(till)
        lines = [{"scope": till.home, "item": item, "seats": draw.sample(SEATS, draw.randint(1, 2)), "price": 50, "admits": True}]
        lines += [{"scope": "tour", "item": item, "count": 1, "price": 7, "admits": False}] * (draw.random() < 0.3)
        lasts_ms = draw.choice([300, 60_000, 60_000])
        if (till.call("reserve", sale=sale, lines=lines, lasts_ms=lasts_ms, wait_ms=1000) or {}).get("outcome") == "refused":
            return
        time.sleep(0 if till.is_hurried else draw.uniform(0, 0.6))  # The card is charged.
        steps = draw.choice([["confirm"], ["confirm"], ["confirm", "confirm"], ["confirm", "cancel"], ["cancel", "confirm"]])
        for step in steps:
            with contextlib.suppress(AssertionError):
                wait_until(lambda: till.link, "it is back", limit_s=5)
            if step == "cancel":
                till.call("cancel", sale=sale)
            elif receipt := self.ask_for_codes(till, "confirm", sale=sale, tender="card"):
                self.sold[till.home].append(receipt["sale"])
        if draw.random() < 0.2:
            till.call("void", sale=sale)

    def transfer(self, till, draw):
        """All tills pick from the last few sales, so that transfers and refunds cross."""
        if recent := self.sold[till.home][-12:]:
            number = next(self.numbers)
            self.ask_for_codes(till, "transfer", sale=draw.choice(recent), to={"name": f"holder {number}"}, new_line=f"t{number}")

    def refund(self, till, draw):
        if recent := self.sold[till.home][-12:]:
            till.call("refund", sale=draw.choice(recent))

    def sell_what_closes(self, till, _draw):
        till.call("catalog", scope=till.home)
        till.call("sell", sale=self.new_sale(till), lines=[{"item": CLOSING, "count": 1, "price": 1}], wait_ms=1000)
        till.call("catalog", scope=till.home)

    def work(self, till, seed, until):
        draw = random.Random(f"{self.given.seed}/{till.name}/{seed}")
        while time.time() < until:
            if till.link:
                [act] = draw.choices([self.check_out, self.transfer, self.refund, self.sell_what_closes], [20, 5, 1, 2])
                act(till, draw)
            time.sleep(0.001 if till.is_hurried else 0.1)

    def close_and_reopen(self, site, until):
        """The office asks for a hold, which the catalog has no say in: only the seam can refuse it."""
        office = self.offices[site]
        for closed in itertools.takewhile(lambda _: time.time() < until, itertools.cycle([True, False])):
            office.call("set_item", scope=site, item=CLOSING, closed=closed)
            office.call("sync", timeout_ms=5000)
            for _ in range(3):
                office.call("hand_back")
                office.call("hold", scope=site, item=CLOSING, count=1, wait_ms=1000)
                time.sleep(0.5)

    def trade(self):
        self.began, until = time.time(), time.time() + self.given.seconds
        faults = [fault for fault in FAULTS if fault != "full_disk" or self.given.may_mount]
        jobs = [(self.work, till, seed, until) for till in self.tills for seed in range(3)]
        jobs += [(self.close_and_reopen, site, until) for site in SITES]
        together(jobs + [(self.cluster.suffer, until, faults)] + [(till.suffer, until) for till in self.tills])
        self.cluster.wait_until_repaired()

    def settle(self):
        def end_shift(till):
            till.wait_until_open()
            for reservation in till.call("reservations")["reservations"]:
                till.call("cancel", sale=reservation["sale"])
            till.call("hand_back")
            assert till.call("sync", timeout_ms=180_000) is not None, f"{till.name} cannot sync"

        together([(end_shift, till) for till in self.tills])
        time.sleep(10)  # Units are free "a moment" after they are received.

    def take_stock(self):
        for site, office in self.offices.items():
            assert office.call("watch_gate", day=DAY, events=False) is not None
            assert office.call("sync", every_host=True, timeout_ms=180_000) is not None
            for request in [office.send("scan", day=DAY, code=code) for code in self.codes[site]]:
                assert office.answer(request)
            self.cluster.note(site, "orders", orders=self.cluster.export(site)["orders"])
        for scope in SCOPES:
            assert self.offices["east"].call("stock", scope=scope)


def add_options(parser):
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--tills", type=int, default=4, help="at each of two sites")


def run(given, _verdict):
    with contextlib.closing(Recorder(given.folder / "box_office.record")) as recorder:
        with Cluster(given, OVERLAPPING_HOSTS, {}, recorder.note, lambda path: Disk(path, given.may_mount)) as cluster:
            this = Run(given, cluster)
            for phase in (this.open, this.trade, this.settle, this.take_stock):
                phase()
