"""Archiving and erasing: a day is put away again and again while tills still sell for it and erase its customers, under faults."""

import contextlib
import itertools
import json
import os
import random
import string
import subprocess
import time

from ..box_office.judge import DAY, SITE_WITH_SOUND_DISKS as SITE
from ..box_office.run import Till
from ..rig.clients import Gateway
from ..rig.cluster import OVERLAPPING_HOSTS, Cluster
from ..rig.hardware import Disk
from ..rig.record import Recorder
from ..rig.threads import spawn, together, wait_until
from ..tickets.run import FAULTS

SHORT = ["--seconds", "25", "--tills", "2"]
# The logs keep nothing below the floor, so that they can be searched too.
TUNING = {"checkpoint_interval_ms": 1000, "log_bytes_min": 1, "segment_bytes": 16384}


class Follower(Gateway):
    FAULTS = {"kill": 6, "kill_while_opening": 2, "pause": 1}

    def hear(self, _of, _asked_at, event):
        self.note("streamed", states={sale["sale"]: (sale.get("order") or {}).get("state") for sale in event["sales"]})


class Run:
    def __init__(self, given, cluster):
        self.given, self.cluster, self.numbers = given, cluster, itertools.count(1)
        self.tills = [Till(cluster, f"till{number}", SITE, False) for number in range(given.tills)]
        self.gateway = Follower(cluster, "gateway", SITE, "gateway", False)
        self.clients, self.sold, self.erased, self.files = [*self.tills, self.gateway], [], set(), []
        (given.folder / "archives").mkdir()

    def open(self):
        catalog = self.given.folder / "catalog.csv"
        catalog.write_text(f"scope,item,stock\n{SITE},pass,1000000\n")
        self.cluster.command("import", catalog, "--goods")
        for client in self.clients:
            client.start()
        together([(client.wait_until_open,) for client in self.clients])
        spawn(self.gateway.follow, "sales", 2)

    def sell(self, till, draw):
        # No letter is in a name twice, so LZ4 stores the name as it is.
        name = "".join(draw.sample(string.ascii_letters, 28))
        line = {"item": "pass", "count": 1, "price": draw.randint(1, 99), "admits": True}
        gate = {"gate_site": draw.choice([SITE, SITE, "east"]), "gate_day": draw.choice([DAY] * 4 + ["sat"])}
        sale = f"{SITE}/{DAY}/main/{next(self.numbers)}"
        receipt = till.call("sell", sale=sale, lines=[line], customer={"name": name}, wait_ms=1000, **gate) or {}
        if receipt.get("outcome") == "confirmed":
            self.sold.append((receipt["sale"], name))

    def refund(self, till, draw):
        till.call("refund", sale=draw.choice(self.sold[-60:])[0])

    def erase(self, till, draw):
        sale, name = draw.choice(self.sold[-60:])
        if (till.call("erase", sale=sale) or {}).get("people"):
            self.erased.add(name)

    def work(self, till, until):
        draw = random.Random(f"{self.given.seed}/{till.name}/work")
        while time.time() < until:
            [act] = draw.choices([self.sell, self.refund, self.erase], [8, 1, 1] if self.sold else [1, 0, 0])
            act(till, draw)
            time.sleep(0.001 if till.is_hurried else 0.02)

    def archive(self, limit_s):
        """Runs the command, and kills it after a while. Returns whether it has finished."""
        file = self.given.folder / f"archives/{len(self.files)}"
        command = [self.given.binary, "archive", file, "--cluster", self.cluster.folder, "--site", SITE, "--day", DAY, "--past", DAY]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=limit_s, env=os.environ | {"TMPDIR": str(file.parent)})
        except subprocess.TimeoutExpired:
            self.cluster.note("operator", "archive killed")
            return False
        self.cluster.note("operator", "archive ended", status=done.returncode, said=done.stdout + done.stderr)
        if done.returncode == 0 and file.exists():
            self.files.append(file)
        return done.returncode == 0

    def keep_archiving(self, until):
        draw = random.Random(f"{self.given.seed}/archive")
        while time.time() < until:
            time.sleep(draw.uniform(2, 10) if self.archive(0.05 * 2 ** draw.uniform(0, 7)) else 0.2)

    def trade(self):
        until = time.time() + self.given.seconds
        faults = [fault for fault in FAULTS if fault != "full_disk" or self.given.may_mount]
        jobs = [(self.work, till, until) for till in self.tills] + [(client.suffer, until) for client in self.clients]
        together([*jobs, (self.cluster.suffer, until, faults), (self.keep_archiving, until)])
        self.cluster.wait_until_repaired()

    def sync(self):
        for till in self.tills * 2:
            assert till.call("sync", every_host=True, timeout_ms=180_000) is not None, f"{till.name} cannot sync"

    def settle(self):
        together([(client.wait_until_open,) for client in self.clients])
        self.sync()
        assert self.archive(300), "the last archive could not be finished"
        for file in self.files:  # This checks the refunds that came after each archive.
            self.cluster.command("archive", str(file), "--site", SITE, "--day", DAY, "--past", DAY)
        self.sync()

    def files_with_erased_names(self):
        """The end of a sector or a page may split a name, so this looks for each half."""
        halves = [half.encode() for name in self.erased for half in (name[:14], name[14:])]
        disks = [client.disk for client in self.clients] + [self.cluster.disks[number] for number in self.cluster.servers]

        def list_files():
            return {os.path.join(folder, name) for disk in disks for folder, _, names in os.walk(disk.path) for name in names}

        # A rewrite moves rows to a new file while the search goes on, so it ends only once no file is new.
        searched, found = set(), []
        while paths := list_files() - searched:
            searched |= paths
            for path in paths:
                with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                    contents = file.read()
                    found += [path] * any(half in contents for half in halves)
        return found

    def search(self):
        def are_all_gone():
            self.tills[0].call("commit", edits=[{"set": "noise", "value": os.urandom(20_000).hex()}])
            return not self.files_with_erased_names()

        with contextlib.suppress(AssertionError):
            wait_until(are_all_gone, "no file has an erased name", limit_s=120)
        self.cluster.note("operator", "searched", names=len(self.erased), files=self.files_with_erased_names())

    def take_stock(self):
        time.sleep(5)  # Units are free "a moment" after they are received.
        books = [self.cluster.export(SITE)["orders"]]
        for file in self.files:
            orders = subprocess.check_output([self.given.binary, "export", SITE, "--archive", file, "--orders", "-"])
            books.append(list(map(json.loads, orders.splitlines())))
        orders = [order for book in books for order in book if "broken" not in order]
        self.cluster.note("operator", "orders", orders=orders, files=len(self.files))
        assert self.tills[0].call("stock", item="pass") and self.tills[0].call("takings", day=DAY, site=SITE)
        assert all(till.call("takings", day=DAY) for till in self.tills)
        alarms = json.loads(self.cluster.command("status", "alarms", "--json", check=False).stdout)["alarms"]
        self.cluster.note("operator", "alarms", kinds=[alarm["kind"] for alarm in alarms], counted=self.cluster.count_alarms())


def add_options(parser):
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--tills", type=int, default=5)


def run(given, _verdict):
    with contextlib.closing(Recorder(given.folder / "put_away.record")) as recorder:
        with Cluster(given, OVERLAPPING_HOSTS, TUNING, recorder.note, lambda path: Disk(path, given.may_mount)) as cluster:
            this = Run(given, cluster)
            for phase in (this.open, this.trade, this.settle, this.search, this.take_stock):
                phase()
