"""A cluster of format 35 or 36 is upgraded, rolled back, upgraded again and finalized, while devices of both releases trade."""

import copy
import hashlib
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from ..rig.cluster import Cluster
from ..rig.drivers import Driver
from ..rig.hardware import Disk, replace_contents
from ..rig.threads import wait_until
from ..store.run import HOSTS, SMALL
from .box_office import SITE, BoxOffice
from .crossings import check_crossings
from .devices import UPGRADE_ALL_FLAG, UPGRADE_FLAG
from .releases import add_old_binary, old_binary

FAULTS = ["kill_briefly", "kill_hosts", "pause", "empty_disk"]
NEW_FORMAT = 37
# The apps restart this often, and an upgrade of theirs takes effect then.
ROUND_S = 10
WINDOW_S = 5
SHORT = ["--seconds", "5", "--devices", "3", "--small-logs"]


def add_options(parser):
    add_old_binary(parser)
    parser.add_argument("--format", type=int, choices=[35, 36], default=36, help="of the old release")
    parser.add_argument("--seconds", type=int, default=30, help="of each of the five stages between the steps")
    parser.add_argument("--devices", type=int, default=9)
    parser.add_argument("--small-logs", action="store_true")
    parser.add_argument("--calm", action="store_true", help="only the runbook's steps and no server fault, to measure them")
    parser.add_argument("--tills", type=int, default=1, help="of each release, that sell from held rights")
    parser.add_argument("--sales-per-s", type=float, default=10, help="of each of those")


def contents(folder):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}


class Upgrade:
    """The operator's part."""

    def __init__(self, cluster, given, old, verdict):
        self.cluster, self.given, self.verdict, self.old, self.new = cluster, given, verdict, old, given.binary
        self.servers = list(cluster.servers.values())
        self.keeps_old_apps_out = given.format == 35
        self.finalize_words = ["cluster", "finalize", *["--accept-keeping-out"] * self.keeps_old_apps_out]

    def trade(self):
        until = time.time() + self.given.seconds
        if not self.given.calm:
            self.cluster.suffer(until, FAULTS)
        time.sleep(max(0, until - time.time()))
        self.cluster.wait_until_repaired()
        self.check_no_alarm()

    def check_no_alarm(self):
        """A server's counters begin again when it does."""
        statuses = [server.status() for server in self.servers]
        self.verdict.expect("no_alarm", not self.cluster.count_alarms() and not any(it["forgers"] or it["bereft"] for it in statuses))

    def roll(self, servers, binary):
        for server in servers:
            self.check_no_alarm()
            server.stop(signal.SIGTERM)
            server.command[0] = binary
            server.start()
            self.cluster.wait_until_repaired()

    def formats(self):
        return {server.status()["formats"]["current"] for server in self.servers}

    def run_old(self, *words):
        return subprocess.run([self.old, *words], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)

    def old_restore(self, name):
        backup = self.given.folder / f"{name}.backup"
        self.cluster.command("backup", backup)
        return self.run_old("restore", backup, "--cluster", self.cluster.folder, "--into", self.given.folder / f"{name}.restored")

    def upgrade_half(self):
        self.roll(self.servers[::2], self.new)
        refusal, shown = self.cluster.command("cluster", "finalize", check=False), self.cluster.command("status").stdout
        self.verdict.expect("finalize_needs_all", refusal.returncode == 1 and "server 2 runs a release without" in refusal.stderr, refusal)
        self.verdict.expect("status_shows_releases", f"lacks format {NEW_FORMAT}: 2 4 6" in shown, shown)

    def roll_back(self):
        restore = self.old_restore("before")
        self.verdict.expect("old_release_restores_until_finalize", restore.returncode == 0, restore)
        self.roll(self.servers, self.old)

    def finalize_with_kills(self):
        """The command dies between its two steps or in the second, and so does a server."""
        command = subprocess.Popen([self.new, *self.finalize_words, "--cluster", self.cluster.folder], stdout=subprocess.PIPE)
        assert any(b"rolled back" in line for line in command.stdout), "finalize did not take its first step"
        time.sleep(self.cluster.draw.uniform(0, 0.01))
        command.kill()
        self.cluster.kill(self.cluster.draw.choice(self.servers), down_s=(0, 1))
        command.wait()
        self.cluster.wait_until_repaired()
        wait_until(lambda: len(self.formats()) == 1, "all servers have one format")
        self.verdict.counts[f"a killed finalize left format {self.formats().pop()}"] += 1

    def finalize(self):
        self.cluster.command(*self.finalize_words)
        self.verdict.expect("all_reach_the_format", self.formats() == {NEW_FORMAT})

    def update_old_apps(self, box_office):
        def are_named():
            said = self.cluster.command("status", "alarms", check=False).stdout
            return all(f"{SITE}/{name}" in said for name in box_office.old_names())

        wait_until(are_named, "alarms name the apps that are kept out")
        (self.given.folder / UPGRADE_ALL_FLAG).touch()
        box_office.update_old_apps(self.new)

    def check_crossings(self, box_office):
        box_office.check_transfers()
        check_crossings(box_office, {"old": self.old, "new": self.new})

    def meet_the_past(self, victim, old_disk):
        """The old release refuses new data. On an old disk it runs, but no peer lets it in."""
        restore = self.old_restore("after")
        self.verdict.expect("old_release_refuses", restore.returncode == 1 and f"has format {NEW_FORMAT}" in restore.stderr, restore)
        backup = self.run_old("backup", self.given.folder / "mislabelled.backup", "--cluster", self.cluster.folder)
        self.verdict.expect("old_release_refuses", backup.returncode == 1, backup)

        victim.stop(signal.SIGTERM)
        before, start = contents(victim.data), self.run_old(*victim.command[1:])
        is_refused = start.returncode == 1 and f"it has format {NEW_FORMAT}" in start.stderr
        self.verdict.expect("old_release_refuses", is_refused and contents(victim.data) == before, start)

        replace_contents(victim.data, old_disk)
        victim.command[0] = self.old
        victim.start()
        wait_until(victim.status, "the old release runs")
        time.sleep(2)
        status = victim.status()
        is_alone = not status["serving"] and all(peer["silent_ms"] is None for peer in status["peers"])
        self.verdict.expect("old_release_gets_no_link", is_alone, status)
        victim.stop()
        victim.command[0] = self.new
        victim.start()
        self.cluster.wait_until_repaired()
        self.verdict.expect("all_reach_the_format", self.formats() == {NEW_FORMAT})

    def carry_out(self, box_office):
        victim, old_disk = self.cluster.draw.choice(self.servers), self.given.folder / "disk-of-the-old-release"
        self.trade()
        victim.stop(signal.SIGTERM)
        replace_contents(old_disk, victim.data)
        victim.start()
        self.cluster.wait_until_repaired()

        self.upgrade_half()
        self.trade()
        self.roll(self.servers[1::2], self.new)
        (self.given.folder / UPGRADE_FLAG).touch()
        self.trade()
        box_office.check_codes()
        self.verdict.expect("format_waits_for_finalize", self.formats() == {self.given.format})

        self.roll_back()
        self.trade()
        self.roll(self.servers, self.new)
        if self.keeps_old_apps_out:
            self.check_crossings(box_office)
            refusal = self.cluster.command("cluster", "finalize", check=False)
            listed = refusal.stdout.partition("have apps of format 35")[2].split()
            is_listed = all(f"{SITE}/{name}" in listed for name in box_office.old_names())
            self.verdict.expect("finalize_lists_old_apps", is_listed and self.formats() == {35}, refusal)
        if not self.given.calm:
            self.finalize_with_kills()
        self.finalize()
        if not self.given.calm:
            self.meet_the_past(victim, old_disk)
        self.trade()
        if self.keeps_old_apps_out:
            self.update_old_apps(box_office)
        box_office.check_codes()
        if not self.keeps_old_apps_out:
            self.check_crossings(box_office)


def report_times(times, verdict):
    def p99_ms(window):
        return round(1000 * sorted(window)[int(0.99 * len(window))])

    start = min(at for at, _ in times)
    seconds = range(int(max(at for at, _ in times) - start) + 1)
    windows = [[took for at, took in times if second <= at - start < second + WINDOW_S] for second in seconds]
    verdict.counts["tap to gate, p99 in ms"] = p99_ms([took for _, took in times])
    verdict.counts[f"tap to gate, p99 of the worst {WINDOW_S} s in ms"] = max(map(p99_ms, filter(None, windows)))


def run(given, verdict):
    old = old_binary(given, given.format)
    founding = copy.copy(given)
    hosts, tuning = HOSTS | {SITE: [2, 3, 4]}, SMALL if given.small_logs else {}
    founding.binary = old
    with Cluster(founding, hosts, tuning, is_proxied=False, repair_limit_s=120) as cluster, ThreadPoolExecutor(1) as pool:
        founding.binary = given.binary
        options = ["--old-binary", old, "--seconds", ROUND_S, "--devices", given.devices, "--fault-gap-s", ROUND_S]
        driver, is_over = Driver(cluster, "upgrade", Disk(given.folder / "devices"), *options), threading.Event()
        driver.run("stock")
        box_office = BoxOffice(cluster, {"old": old, "new": given.binary}, verdict, given.tills, given.sales_per_s)

        def keep_loading():
            while not is_over.is_set():
                driver.run("load")

        load = pool.submit(keep_loading)
        upgrade = Upgrade(cluster, given, old, verdict)
        try:
            upgrade.carry_out(box_office)
        finally:
            is_over.set()
        load.result()
        report_times(box_office.close(), verdict)
        driver.run("settle")
        driver.run("final")
        upgrade.check_no_alarm()
        verdict.counts.update(cluster.suffered)
