"""Drives the devices that a power cut tests hardest, and records them.

Tills sell from held rights, and write enough to keep filing their journals. Gates sell too, while they catch up on all the tills' rows.
Newcomers keep enrolling, so that every cut finds one that is less than a second old.

Run `stock` once, and `load` on every host after each cut. When all faults are healed, run `settle` on every host, and then `final`.
"""

import collections
import itertools
import random
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from ..rig.hardware import DeviceFiles
from ..rig.processes import Device, make_token
from ..rig.record import RunRecorder

HOME, ITEM, STOCK, ROWS = "north", "ticket", 10**7, 1500
Kind = collections.namedtuple("Kind", "rights rate")
KINDS = {"till": Kind(100_000, 80), "gate": Kind(20_000, 5), "new": Kind(200, 30)}


def kind_of(name):
    return name.split(".")[0]


def prefix_of(name):
    return f"{kind_of(name)}/{name}/"


def value_of(name, number):
    """A device numbers its groups across all its runs, so its counter says what each of its rows must be."""
    draw = random.Random(f"{name}/{number}")
    size = 40_000 if draw.random() < 0.01 else draw.choice([10, 200, 1500, 4000])
    return draw.randbytes(size if kind_of(name) == "till" else 100).hex()


def abridged(part):
    """A line with a checksum in place of each value, which keeps the record small."""
    if isinstance(part, dict):
        return {key: zlib.crc32(inner.encode()) if key == "value" else abridged(inner) for key, inner in part.items()}
    return [abridged(inner) for inner in part] if isinstance(part, list) else part


class Seller:
    """One run of one device. Once a device has been ready it gets no token, so it cannot hide a loss by enrolling again."""

    def __init__(self, given, name, role="member"):
        self.name, self.prefix, self.kind = name, prefix_of(name), KINDS.get(kind_of(name))
        folder = given.record / name
        folder.mkdir(exist_ok=True)
        self.enrolled = folder / "enrolled"
        number = len(list(folder.glob("*.gz")))
        self.recorder = RunRecorder(folder / f"{number}.gz")
        self.recorder.note("remark", {"name": name, "number": number, "phase": given.phase})
        token = None if self.enrolled.exists() else make_token(given.binary, given.cluster, HOME, name, role)
        self.device = Device(given.binary, DeviceFiles(given.data / name, None), token, given.record / "devices.log", self.note)
        self.call, self.is_stopping = self.device.call, False

    def note(self, direction, line):
        self.recorder.note(direction, abridged(line))
        if line.get("event") == "ready":
            self.enrolled.touch()

    def read(self, prefix):
        return self.call("read", prefixes=[{"prefix": prefix}])

    def look(self):
        """Records what the disk kept, and returns the number of the last group."""
        self.call("holdings")
        self.call("watch", prefix=self.prefix)
        own = self.read(self.prefix)
        return own and sum(row.get("count", 0) for row in own["rows"])

    def catch_up(self):
        self.read("till/")
        self.call("watch", prefix="till/")
        while not self.device.is_dead:
            self.call("sync", timeout_ms=120_000)
            self.read("till/")
            time.sleep(5)

    def save(self, number):
        edits = [{"add": f"{self.prefix}count", "amount": 1}, {"set": f"{self.prefix}{number % ROWS}", "value": value_of(self.name, number)}]
        sale = {"set": f"sale/{self.name}/{number}", "value": "sold"}
        # Edits that spend nothing come in stretches, since a device may store them differently.
        sold = number % 50 < 40 and self.call("spend", needs=[{"item": ITEM}], edits=[*edits, sale], wait_ms=0)
        return (sold and sold["outcome"] == "confirmed") or self.call("commit", edits=edits)

    def load(self):
        last = self.look()
        if kind_of(self.name) == "gate":
            threading.Thread(target=self.catch_up, daemon=True).start()
        if not (self.call("holdings") or {}).get("rights"):
            self.call("hold", item=ITEM, count=self.kind.rights)
            self.call("holdings")
        while last is not None and not self.is_stopping and self.save(last + 1):
            last += 1
            time.sleep(random.expovariate(self.kind.rate))
        self.end()

    def settle(self):
        self.look()
        for op in ("sync", "hand_back", "sync", "status"):
            self.call(op, **({"timeout_ms": 120_000} if op == "sync" else {}))
        self.end()

    def final(self):
        self.call("watch", prefix="till/")
        self.call("sync", timeout_ms=120_000)
        self.read("till/")
        self.end()

    def end(self):
        has_exited = self.device.is_dead
        self.device.kill()
        self.recorder.note("remark", {"ended": "exit" if has_exited else "kill"})


def start(given, name):
    seller = Seller(given, name)
    threading.Thread(target=seller.load).start()
    return seller


def load(given, known):
    boot = len(list(given.record.glob("boot-*")))
    (given.record / f"boot-{boot}").touch()
    names = [f"till.{given.name}{number}" for number in range(given.tills)]
    # The second gate is replaced now and then, so that first syncs keep being cut too.
    names += [f"gate.{given.name}", f"gate.{given.name}{boot // 3}"] if given.gates else []
    newcomers = sorted((name for name in known if kind_of(name) == "new"), key=lambda name: int(name.split(".")[2]))
    for name in names:
        start(given, name)
    young = collections.deque(start(given, name) for name in newcomers[-3:])
    for number in itertools.count(len(newcomers)):
        time.sleep(random.uniform(0.5, 1.5))
        young.append(start(given, f"new.{given.name}.{number}"))
        if len(young) > 3:
            young.popleft().is_stopping = True


def add_options(parser):
    parser.add_argument("--tills", type=int, default=3)
    parser.add_argument("--gates", action="store_true")


def drive(given):
    known = [path.name for path in given.record.iterdir() if kind_of(path.name) in KINDS]
    if given.phase == "load":
        return load(given, known)
    if given.phase == "settle":
        with ThreadPoolExecutor(24) as pool:
            return list(pool.map(lambda name: Seller(given, name).settle(), known))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: Seller(given, name).final(), [name for name in known if kind_of(name) == "gate"]))
    operator = Seller(given, f"operator.{given.name}", "operator")
    if given.phase == "stock":
        operator.device.insist("create_items", items=[{"item": ITEM, "count": STOCK}])
    else:
        operator.call("sync", timeout_ms=120_000)
        operator.call("stock", item=ITEM)
        for prefix in (*KINDS, "sale"):
            operator.call("fetch", prefixes=[f"{prefix}/"], timeout_ms=120_000)
    operator.end()
