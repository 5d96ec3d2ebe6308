"""This build takes over a stopped cluster of format 33 or 34, and its tills. Each is killed after each write in turn."""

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
FORMAT = 35
# More than a till makes in its first open and sale. Each needs a till of its own, which the old servers must have served.
TILL_WRITES_MAX = 200
SHORT = ["--stride", "5"]


def add_options(parser):
    add_old_binary(parser)
    parser.add_argument("--format", type=int, choices=[33, 34], default=33, help="of the old release")
    parser.add_argument("--stride", type=int, default=1, help="interrupt only after every so many writes")


class Killer:
    """Kills the program that runs under `tracer`, after so many writes in a folder."""

    def __init__(self, folder, last_write):
        self.folder, self.last_write, self.has_killed = folder, last_write, False
        self.trace, self.sink = os.pipe()
        self.tracer = ["strace", "-fqqy", "-o", f"/proc/{os.getpid()}/fd/{self.sink}", "-e", f"trace={WRITES}"]
        self.tracer += ["-e", f"inject={WRITES}:delay_exit={HOLD_US}"]

    def __enter__(self):
        self.watcher = spawn(self.kill_in_time)
        return self

    def __exit__(self, *_):
        os.close(self.sink)
        self.watcher.join()

    def kill_in_time(self):
        with open(self.trace) as lines:
            for number, line in enumerate((line for line in lines if str(self.folder) in line), 1):
                if number == self.last_write:
                    self.has_killed = True
                    os.kill(int(line.split()[0]), signal.SIGKILL)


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
        # An updated till has no catalog until it is online, and must be told what its lines are.
        line = {"item": item or self.name, "price": 5, "admits": False}
        answer = device.call("sell", sale=f"tour/fri/{self.name}/{sale}", lines=[line], **options)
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
        with Killer(self.files.data.parent, last_write) as killer:
            device = self.open(*killer.tracer, new, *self.options)
            has_sold = self.sell(device, "upgraded") == "confirmed"
            device.process.stdin.close()
            device.process.wait()
        return killer.has_killed, has_sold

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


def raise_with_kills(cluster, old, stride, verdict):
    """Server 1 is killed ever later in its raise, until one has gone through. It starts again on what each kill left."""
    cluster.stop()
    first, *_ = servers = list(cluster.servers.values())
    for server in servers:
        server.command[0] = cluster.given.binary
        done = subprocess.run(server.command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
        verdict.expect("raise_needs_its_flag", done.returncode == 1 and "--raise-format" in done.stderr, done)
    command = first.command
    for last_write in itertools.count(1, stride):
        with Killer(first.data, last_write) as killer:
            first.command = killer.tracer + command
            first.start("--raise-format")
            wait_until(lambda: killer.has_killed or first.status(), "server 1 is killed, or runs")
            first.process.stdin.close()
            first.process.wait()
        if not killer.has_killed:
            break
        verdict.counts["kill of a server"] += 1
    first.command = command
    for server in servers:
        server.start("--raise-format")
    cluster.wait_until_repaired()
    verdict.expect("all_reach_the_format", {server.status()["formats"]["current"] for server in servers} == {FORMAT})

    first.stop(signal.SIGTERM)
    done = subprocess.run([old, *command[1:]], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    verdict.expect("old_release_refuses", done.returncode == 1 and f"it has format {FORMAT}" in done.stderr, done)
    first.start()
    cluster.wait_until_repaired()


def run(given, verdict):
    old, new = old_binary(given, given.format), given.binary
    disk = (Ext4Disk if given.may_mount else Disk)(given.folder / "tills")
    given.binary = old
    with Cluster(given, {"tour": [1, 2, 3]}, {}, is_proxied=False) as cluster:
        faults, writes = ["kill"] + ["power-cut"] * given.may_mount, range(1, TILL_WRITES_MAX, given.stride)
        tills = {(fault, last_write): Till(cluster, disk, f"{fault}{last_write}") for fault in faults for last_write in writes}
        for till in tills.values():
            till.trade_on(old)
        given.binary = new
        raise_with_kills(cluster, old, given.stride, verdict)

        for fault in faults:
            for last_write in writes:
                till = tills[fault, last_write]
                with cluster.network.cut(lambda caller, _, name=till.name: caller == name):
                    was_killed, has_sold = till.migrate_until(new, last_write)
                    verdict.expect("sells_offline", was_killed or has_sold, till.name)
                    if fault == "power-cut":
                        disk.cut_power()
                    device = till.open(new, *till.options)
                    is_open = till.check_offline(device, has_sold, verdict)
                if is_open:
                    till.check_online(device, verdict)
                device.kill()
                if given.format == 33:  # A till's files have had one layout since.
                    check_old_release_refuses(till, old, verdict)
                if not was_killed:
                    break
                verdict.counts[fault] += 1
            verdict.expect("every_write_was_met", not was_killed, fault)
        verdict.expect("some_write_was_met", verdict.counts["kill"] > 0 and verdict.counts["kill of a server"] > 0)
        verdict.expect("no_alarm", not cluster.count_alarms())
