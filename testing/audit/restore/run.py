"""Restores with default flags while tills trade. Some are away, moved, put back or lost, and a second restore interrupts a recovery."""

import argparse
import contextlib
import itertools
import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from ..chaos.history import Json
from ..rig.cluster import OVERLAPPING_HOSTS, Cluster
from ..rig.record import Recorder
from ..rig.threads import together, wait_until
from ..verdict import Verdict
from .trade import ROOT, SEATS, SITES, SPARE_SEATS, Till, Trade

SHORT = ["--seconds", "2", "--rounds", "2"]
FAULTS = ["kill", "kill_hosts", "pause", "cut_from_peers", "empty_disk"]
TILLS_PER_SITE = 4


class Run:
    def __init__(self, given: argparse.Namespace, cluster: Cluster) -> None:
        self.given = given
        self.cluster = cluster
        self.numbers = itertools.count(1)
        self.trade = Trade()
        self.given_up_in = 0
        self.tills = [Till(cluster, f"till{next(self.numbers)}", site) for site in SITES * TILLS_PER_SITE]
        # One at each site never leaves, so that what the others did always has an effect that comes back.
        self.desks = {till.home: till for till in self.tills[:len(SITES)]}

    def note(self, what: str, **fields: object) -> None:
        self.cluster.note("operator", what, **fields)

    def pick(self, count: int) -> list[Till]:
        return list(self.cluster.draw.sample(self.tills[len(SITES):], count))

    def suffer(self) -> None:
        until = time.time() + self.given.seconds
        present = [till for till in self.tills if not till.is_away]
        together([(self.cluster.suffer, until, FAULTS), *((till.suffer, until) for till in present)])
        self.cluster.wait_until_repaired()
        together([(till.wait_until_open,) for till in present])

    def settle(self) -> None:
        for _ in range(2):
            together([(till.sync,) for till in self.tills if not till.is_away])

    def stock_up(self) -> None:
        """A restore freezes all that is unsold, so each round has an item of its own."""
        item, catalog = f"hall{next(self.numbers)}", self.given.folder / "catalog.csv"
        catalog.write_text("scope,item,seats\n" + "".join(f"{site},{item},{SEATS[0]}-{SPARE_SEATS[-1]}\n" for site in SITES))
        self.cluster.command("import", catalog)
        self.settle()
        self.trade.offer(item)

    def back_up(self) -> Path:
        backup: Path = self.given.folder / f"{next(self.numbers)}.backup"
        self.note("backing up")
        self.cluster.command("backup", backup)
        return backup

    def restore(self, backup: Path) -> None:
        self.cluster.stop()
        self.note("restoring")
        self.cluster.restore(backup)

    def recovery(self, *flags: str) -> Json:
        """What earlier recoveries gave up is left out."""
        listed = json.loads(self.cluster.command("cluster", "recovery", "--json", *flags).stdout)
        return {"stage": listed["stage"], "missing": [it for it in listed["missing"] if it["incarnation"] > self.given_up_in]}

    def call_the_roll(self) -> Json:
        """Waits until every till that runs has answered, and notes what is missing then."""
        away = [till.name for till in self.tills if till.is_away]

        def have_answered() -> bool:
            listed = self.recovery()
            is_ending = listed["stage"] == "open" and not listed["missing"]
            return not is_ending and all(it["subject"] in away or it["reason"] != "absent" for it in listed["missing"])

        wait_until(have_answered, "every till that runs has answered")
        listed = self.recovery()
        self.note("roll", away=away, **listed)
        return listed

    def send_away(self, till: Till) -> None:
        self.trade.entangle(till, self.desks[till.home])
        till.leave()

    def move(self, till: Till) -> None:
        self.send_away(till)
        till.home = next(site for site in SITES if site != till.home)
        till.take_new_token()
        files = ["--data", till.files.data, "--witness", till.files.witness]
        subprocess.run([self.given.binary, "move", *files, "--token", till.token], check=True, stdout=subprocess.DEVNULL)
        till.note("moved")

    def all_return(self, second_backup: Callable[[Path], Path]) -> None:
        """Two tills come back late, one of them from a move. The cluster is restored again before they do."""
        backup = self.back_up()
        self.suffer()
        moved, late = self.pick(2)
        self.move(moved)
        moved.come_back()
        moved.sync()
        self.send_away(late)
        self.send_away(moved)
        self.restore(backup)
        self.suffer()
        self.call_the_roll()
        self.restore(second_backup(backup))
        for till in self.cluster.draw.sample([moved, late], 2):
            self.suffer()
            self.call_the_roll()
            till.come_back()
        self.call_the_roll()

    def same_backup_twice(self) -> None:
        self.all_return(lambda first: first)

    def backup_of_a_recovery(self) -> None:
        self.all_return(lambda _: self.back_up())

    def some_are_lost(self) -> None:
        """One till is put back, one is destroyed, and one returns only after the operator has given it up."""
        put_back, destroyed, late = self.pick(3)
        put_back.copy()
        backup = self.back_up()
        self.suffer()
        for till in (put_back, destroyed, late):
            self.send_away(till)
        destroyed.note("destroyed")
        put_back.note("put back")
        put_back.files.put_copy_back()
        self.restore(backup)
        put_back.come_back()
        self.suffer()
        self.note("accepting", **self.call_the_roll())
        accepted = self.recovery("--accept-losing-edits")
        self.note("accepted", **accepted)
        self.given_up_in = max((it["incarnation"] for it in accepted["missing"]), default=0)
        self.settle()
        self.suffer()
        late.come_back()
        self.cluster.command("cluster", "revoke", destroyed.id)
        destroyed.files.wipe()
        destroyed.take_new_token()
        destroyed.come_back()

    def take_stock(self) -> None:
        with self.trade.paused(self.tills):
            self.settle()
            for till in self.tills:
                assert self.trade.look(till), f"{till.name} cannot read"
                till.note("at rest", scopes=[ROOT, till.home])
        alarms = json.loads(self.cluster.command("status", "alarms", "--json", check=False).stdout)["alarms"]
        self.note("alarms", alarms=alarms, counted=self.cluster.count_alarms())

    def drill(self) -> None:
        rounds = itertools.cycle([self.same_backup_twice, self.some_are_lost, self.backup_of_a_recovery])
        for play in itertools.islice(rounds, self.given.rounds):
            self.stock_up()
            play()
            self.take_stock()
        self.trade.is_over = True


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seconds", type=int, default=10, help="of faults between two of the operator's steps")
    parser.add_argument("--rounds", type=int, default=3)


def run(given: argparse.Namespace, _verdict: Verdict) -> None:
    with contextlib.closing(Recorder(given.folder / "restore.record")) as recorder:
        with Cluster(given, OVERLAPPING_HOSTS, {}, recorder.note) as cluster:
            this = Run(given, cluster)
            together([(till.come_back,) for till in this.tills])
            together([(this.drill,), *((this.trade.work, till) for till in this.tills)])
