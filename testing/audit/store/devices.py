"""Drives this host's devices through one phase, and records every line that they are sent and give back.

Run `stock` once. Then run `load` on every host, as often as it is killed. When all faults are healed,
run `settle` on every host, and after that `final`.
"""

import collections
import random
import threading
import time

from ..rig.hardware import DeviceFiles, frozen
from ..rig.processes import SCOPES, Device, make_token
from ..rig.record import RunRecorder
from ..rig.threads import together
from .workload import CATALOG, Workload

FAULTS = {"kill": 4, "pause": 2, "old_disk": 2, "empty_disk": 1}
ANSWER_WITHIN_S = 300


class Handheld:
    """A device through all its runs. Beside the record, `<name>.disk` names the run that last had its present disk."""

    def __init__(self, given, number, recent_sales):
        self.given, self.recent_sales = given, recent_sales
        self.name, self.home, self.has_live_query = f"{given.name}{number}", SCOPES[1 + number % 2], number % 3 == 0
        self.files = DeviceFiles(given.data / self.name, given.data / f"{self.name}.copy")
        self.disk_note, self.backup_run = given.record / f"{self.name}.disk", None
        self.draw = random.Random(f"{given.seed}/{self.name}/{self.runs()}")

    def runs(self):
        return len(list(self.given.record.glob(f"{self.name}-*.gz")))

    def start(self):
        self.run = f"{self.name}-{self.runs()}"
        self.recorder = RunRecorder(self.given.record / f"{self.run}.gz")
        parent = self.disk_note.read_text() if self.disk_note.exists() else None
        self.recorder.note("remark", {"run": self.run, "parent": parent, "home": self.home, "phase": self.given.phase})
        self.disk_note.write_text(self.run)
        token = None if self.given.enrolled else make_token(self.given.binary, self.given.cluster, self.home, self.name)
        self.device = Device(self.given.binary, self.files, token, self.given.record / f"{self.name}.log", self.recorder.note)
        self.workload = Workload(self.device, self.run, self.home, self.recent_sales)

    def work(self, until):
        self.workload.watch(self.has_live_query)
        self.workload.read()
        if self.given.phase == "settle":
            self.workload.settle()
        elif self.given.phase == "final":
            self.workload.final_reads()
        while time.time() < until and not self.device.is_dead:
            self.workload.step()
            time.sleep(random.expovariate(self.given.rate))

    def end(self, worker, why):
        has_crashed = self.device.process.poll() is not None
        self.device.kill()
        worker.join()
        self.recorder.note("remark", {"ended": "crash" if has_crashed else why})
        self.recorder.file.close()

    def next_fault(self, worker, until):
        """Waits for a fault that ends this run, or for the end of the phase."""
        while self.given.fault_gap_s and time.time() < until:
            worker.join(min(self.draw.expovariate(1 / self.given.fault_gap_s), until - time.time()))
            if not worker.is_alive() or time.time() >= until:
                break
            fault = self.draw.choices(list(FAULTS), FAULTS.values())[0]
            if fault != "pause":
                return "kill" if fault == "old_disk" and not self.backup_run else fault
            self.recorder.note("remark", {"paused": True})
            with frozen(self.device.process):
                time.sleep(self.draw.uniform(0.5, 6))
        worker.join(max(0, until - time.time()) + ANSWER_WITHIN_S)
        return "hang" if worker.is_alive() else "stop"

    def treat_disk(self, fault):
        if fault == "kill" and self.files.data.exists() and not (self.backup_run and self.draw.random() < 0.5):
            self.files.take_copy()
            self.backup_run = self.run
        elif fault == "old_disk":
            self.files.put_copy_back()
            self.disk_note.write_text(self.backup_run)
        elif fault == "empty_disk":
            self.files.wipe()
            self.disk_note.unlink()
            self.backup_run = None

    def live(self, until):
        while True:
            self.start()
            worker = threading.Thread(target=self.work, args=(until,))
            worker.start()
            fault = self.next_fault(worker, until)
            self.end(worker, fault)
            self.treat_disk(fault)
            if fault not in FAULTS:
                return


class Casual(Handheld):
    """Ends a shift and is at once put away for good, again and again. A device that ran on would hand a late right back."""

    def live(self, until):
        while time.time() < until:
            self.start()
            has_ended = False
            while not (has_ended or self.device.is_dead) and time.time() < until:
                has_ended = self.workload.end_shift()
            has_crashed = self.device.process.poll() is not None
            self.device.kill()
            self.recorder.note("remark", {"ended": "crash" if has_crashed else "put away" if has_ended else "empty_disk"})
            self.recorder.file.close()
            self.treat_disk("empty_disk")
            time.sleep(0.5)
        if self.given.phase != "load":
            super().live(until)


def create_stock(given):
    token = make_token(given.binary, given.cluster, "east", "operator", "operator")
    operator = Device(given.binary, DeviceFiles(given.data / "operator", None), token, given.record / "operator.log")
    for scope in SCOPES:
        operator.insist("create_items", scope=scope, items=CATALOG)
    operator.kill()


def add_options(parser):
    parser.add_argument("--devices", type=int, default=10)
    parser.add_argument("--casuals", type=int, default=0, help="more devices, which only end shifts; not with power cuts")
    parser.add_argument("--rate", type=float, default=15, help="the most actions a second, for each device")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--fault-gap-s", type=float, default=25, help="the mean for each device; 0 for no faults")
    parser.add_argument("--enrolled", action="store_true", help="make no tokens, which a recovery would wait for; not with faults")


def drive(given):
    if given.phase == "stock":
        return create_stock(given)
    until = time.time() + given.seconds if given.phase == "load" else 0
    recent_sales = collections.deque(maxlen=30)
    kinds = [Handheld] * given.devices + [Casual] * given.casuals
    together([(kind(given, number, recent_sales).live, until) for number, kind in enumerate(kinds)])
