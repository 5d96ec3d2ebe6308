"""This build opens a till of release 0.1.0 and sells, and is killed or loses power after each write in turn."""

import itertools
import os
import signal
import subprocess

from ..rig.cluster import Cluster
from ..rig.hardware import DeviceFiles, Disk, Ext4Disk
from ..rig.processes import JsonLines, make_token
from ..rig.threads import spawn, wait_until
from .releases import add_old_binary, old_binary

WRITES = "write,pwrite64,ftruncate,fallocate,fsync,fdatasync,?rename,renameat,renameat2,?unlink,unlinkat"
# How long a write's thread is held, so that the kill comes before its next.
HOLD_US = 10_000
HELD = 4
SHORT = ["--stride", "5"]


def add_options(parser):
    add_old_binary(parser)
    parser.add_argument("--stride", type=int, default=1, help="interrupt only after every so many writes")


class Till:
    """It has sold one unit online and one offline, has a pending sale, and holds the rest."""

    def __init__(self, cluster, disk, name):
        self.cluster, self.name, self.events = cluster, name, []
        self.files, self.log = DeviceFiles(disk.path / name, None), cluster.given.folder / "tills.log"
        self.options = ["device", "--json", "--data", self.files.data, "--witness", self.files.witness]
        self.options += ["--proxy", cluster.network.url(name)]

    def open(self, *command):
        self.events.clear()
        device = JsonLines(command, self.log, lambda _, line: self.events.append(line))
        self.cluster.clients.append(device)
        return device

    def sell(self, device, sale, item=None, **options):
        answer = device.call("sell", sale=f"tour/fri/{self.name}/{sale}", lines=[{"item": item or self.name, "price": 5}], **options)
        return answer and answer["outcome"]

    def trade_on(self, old):
        device = self.open(old, *self.options, "--token", make_token(old, self.cluster.folder, "tour", self.name, "operator"))
        assert device.call("create_items", items=[{"item": self.name, "count": HELD}, {"item": f"{self.name}-later", "count": 1}]) == {}
        wait_until(lambda: device.call("hold", item=self.name, count=HELD)["outcome"] == "held", "it holds its stock")
        assert self.sell(device, "online") == "confirmed" and device.call("sync") == device.call("set_offline", offline=True) == {}
        assert self.sell(device, "offline") == "confirmed"
        assert self.sell(device, "pending", f"{self.name}-later", pending=True) == "pending"
        self.holder = device.call("status")["holder"]
        device.kill()

    def migrate_until(self, new, last_write):
        """Returns whether it was killed, and whether its sale was confirmed."""
        trace, sink = os.pipe()
        tracer = ["strace", "-fqqy", "-o", f"/proc/{os.getpid()}/fd/{sink}", "-e", f"trace={WRITES}"]
        device = self.open(*tracer, "-e", f"inject={WRITES}:delay_exit={HOLD_US}", new, *self.options)
        killed = []

        def kill_in_time():
            with open(trace) as lines:
                for number, line in enumerate((line for line in lines if str(self.files.data.parent) in line), 1):
                    if number == last_write:
                        killed.append(line)
                        os.kill(int(line.split()[0]), signal.SIGKILL)

        watcher = spawn(kill_in_time)
        has_sold = self.sell(device, "upgraded") == "confirmed"
        device.process.stdin.close()
        device.process.wait()
        os.close(sink)
        watcher.join()
        return bool(killed), has_sold

    def check_offline(self, device, has_sold, verdict):
        status, rights = device.call("status"), device.call("holdings")
        ready = next((line for line in self.events if line.get("event") == "ready"), {})
        verdict.expect("opens", status, self.name, self.log.read_text()[-300:])
        if status:
            verdict.expect("upgrade_is_no_restore", not ready["restored"] and status["holder"] == self.holder, self.name, ready)
            held = sum(count for right in rights["rights"] for _, count in right["units"])
            # The sale that the kill has met may be saved or not. It is a group of the outbox if it has taken a unit.
            is_whole = (held, status["outbox_groups"]) in [(HELD - 3, 3)] + [(HELD - 2, 2)] * (not has_sold)
            verdict.expect("rights_and_outbox_survive", is_whole and status["pending"] == 1, self.name, status, rights)
        return status

    def check_online(self, device, verdict):
        for number in itertools.count():
            if self.sell(device, f"last{number}", wait_ms=0) != "confirmed":
                break
        wait_until(lambda: device.call("sync") == {} and device.call("status")["pending"] == 0, f"{self.name} has delivered")
        wait_until(lambda: device.call("stock", item=self.name)["items"][0]["held"] == 0, "its sales are booked")
        [stock] = device.call("stock", item=self.name)["items"]
        verdict.expect("each_unit_sells_once", stock["sold"] == HELD and not stock["alarms"], self.name, stock)


def check_old_release_refuses(till, old, verdict):
    def contents():
        return {path: path.read_bytes() for path in till.files.data.parent.rglob("*") if path.is_file()}

    before = contents()
    for words in (till.options, ["salvage", "--data", till.files.data, "--witness", till.files.witness]):
        done = subprocess.run([old, *words], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
        verdict.expect("old_release_refuses", done.returncode == 1 and "have format 34" in done.stderr and contents() == before, done)


def run(given, verdict):
    old, new = old_binary(given), given.binary
    disk = (Ext4Disk if given.may_mount else Disk)(given.folder / "tills")
    given.binary = old
    with Cluster(given, {"tour": [1, 2, 3]}, {}, is_proxied=False) as cluster:
        for fault in ["kill"] + ["power-cut"] * given.may_mount:
            for last_write in itertools.count(1, given.stride):
                till = Till(cluster, disk, f"{fault}{last_write}")
                till.trade_on(old)
                with cluster.network.cut(lambda caller, _, name=till.name: caller == name):
                    was_killed, has_sold = till.migrate_until(new, last_write)
                    if fault == "power-cut":
                        disk.cut_power()
                    device = till.open(new, *till.options)
                    is_open = till.check_offline(device, has_sold, verdict)
                if is_open:
                    till.check_online(device, verdict)
                device.kill()
                check_old_release_refuses(till, old, verdict)
                if not was_killed:
                    break
                verdict.counts[fault] += 1
        verdict.expect("some_write_was_met", verdict.counts["kill"] > 0)
        verdict.expect("no_alarm", not cluster.count_alarms())
