"""A till and a gate of each release, at a site of their own. The tills sell from held rights, and both gates see every sale."""

import itertools
import threading
import time

from ..rig.hardware import DeviceFiles
from ..rig.processes import Device, make_token
from ..rig.threads import spawn, wait_until

SITE, DAY = "north", "fri"
HELD = 100_000


class BoxOffice:
    def __init__(self, cluster, binaries, verdict, tills_each, sales_per_s):
        self.cluster, self.verdict, self.sales_per_s = cluster, verdict, sales_per_s
        self.numbers, self.is_closing = itertools.count(), threading.Event()
        self.tapped_at, self.seen_at = {}, {release: {} for release in binaries}
        self.gates = {release: self.open(binary, f"{release}-gate", self.seen_at[release]) for release, binary in binaries.items()}
        self.tills = {
            f"{release}-till{number}": self.open(binary, f"{release}-till{number}", {})
            for release, binary in binaries.items()
            for number in range(tills_each)
        }
        self.turns = {name: threading.Lock() for name in self.tills}
        for gate in self.gates.values():
            assert gate.call("watch_gate", day=DAY) is not None
        for name, till in self.tills.items():
            till.insist("create_items", items=[{"item": name, "count": HELD}])
            self.hold_all(name, till)
        self.sellers = [spawn(self.sell_steadily, name) for name in self.tills]

    def open(self, binary, name, seen_at, is_enrolled=False):
        def note(direction, line):
            for sale in line.get("sold", []) if line.get("event") == "gate" else []:
                seen_at.setdefault(sale.split("~")[0], time.monotonic())

        folder = self.cluster.given.folder
        token = None if is_enrolled else make_token(self.cluster.given.binary, self.cluster.folder, SITE, name, "operator")
        device = Device(binary, DeviceFiles(folder / name, None), token, folder / f"{name}.log", note)
        self.cluster.clients.append(device)
        return device

    def old_names(self):
        return ["old-gate", *(name for name in self.tills if name.startswith("old-"))]

    def update_old_apps(self, binary):
        self.gates["old"].kill()
        self.gates["old"] = self.open(binary, "old-gate", self.seen_at["old"], is_enrolled=True)
        assert self.gates["old"].call("watch_gate", day=DAY) is not None
        for name in self.old_names()[1:]:
            with self.turns[name]:
                self.tills[name].kill()
                self.tills[name] = self.open(binary, name, {}, is_enrolled=True)

    @staticmethod
    def hold_all(name, till):
        wait_until(lambda: till.call("hold", item=name, count=HELD)["outcome"] == "held", f"{name} holds its stock")

    def sell(self, name, count=1, **options):
        sale = f"{SITE}/{DAY}/{name}/{next(self.numbers)}"
        self.tapped_at[sale] = time.monotonic()
        with self.turns[name]:
            answer = self.tills[name].call("sell", sale=sale, lines=[{"item": name, "count": count, "price": 5, "admits": True}], **options)
        self.verdict.expect("held_rights_sell", answer and answer["outcome"] == "confirmed", sale, answer)
        return answer

    def sell_steadily(self, name):
        while not self.is_closing.wait(1 / self.sales_per_s):
            self.sell(name)

    def check_codes(self):
        """Each gate admits each release's codes, and voids them once they are refunded."""
        for name, (release, gate) in itertools.product([f"{release}-till0" for release in self.gates], self.gates.items()):
            kept, refunded = self.sell(name, codes=True), self.sell(name, codes=True)
            till = self.tills[name]
            assert till.call("refund", sale=refunded["sale"]) and till.call("sync", timeout_ms=120_000) is not None
            assert gate.call("sync", timeout_ms=120_000, every_host=True) is not None
            for sale, expected in ((kept, "admitted"), (kept, "duplicate"), (refunded, "void")):
                scan = gate.call("scan", code=sale["codes"][0]["code"], day=DAY)
                self.verdict.expect("codes_cross_releases", scan and scan["verdict"] == expected, name, release, expected, scan)

    def check_transfers(self):
        """Each gate admits the last holder alone, whichever release sold the ticket."""
        desk = self.tills["new-till0"]
        for name, (release, gate) in itertools.product([f"{release}-till0" for release in self.gates], self.gates.items()):
            sale = self.sell(name, codes=True)
            assert self.tills[name].call("sync", timeout_ms=120_000) is not None
            assert desk.call("sync", timeout_ms=120_000, every_host=True) is not None
            second, third = (desk.call("transfer", sale=sale["sale"], to={"name": holder}, codes=True) for holder in ("Bo", "Cy"))
            assert second and third and desk.call("sync", timeout_ms=120_000) is not None
            assert gate.call("sync", timeout_ms=120_000, every_host=True) is not None
            for ticket, expected in ((sale, "void"), (second, "void"), (third, "admitted"), (third, "duplicate")):
                scan = gate.call("scan", code=ticket["codes"][0]["code"], day=DAY)
                self.verdict.expect("transfers_cross_releases", scan and scan["verdict"] == expected, name, release, expected, scan)

    def close(self):
        """Returns when each sale was tapped, and how long it took to reach the later gate."""
        self.is_closing.set()
        for seller in self.sellers:
            seller.join()
        wait_until(lambda: all(self.tapped_at.keys() <= seen.keys() for seen in self.seen_at.values()), "the gates have every sale")
        return [(at, max(seen[sale] for seen in self.seen_at.values()) - at) for sale, at in self.tapped_at.items()]
