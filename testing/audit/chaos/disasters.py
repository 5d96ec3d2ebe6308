"""What befalls a whole cluster while the other faults go on, and what its operator then does, by docs/incidents.md.

A loss and a restore each have one till that stays away. The operator waits for it, or gives the flag, and it then returns.
No handheld loses its disk until all have delivered, so the flag excuses nothing in the final books.
"""

import contextlib
import json
import random
import re
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from ..rig.hardware import replace_contents
from ..rig.threads import spawn, together, wait_until
from ..store.limits import GUEST_PREFIX
from .closing import PATIENCE_MS, must, read_stock
from .handhelds import NUMBERS, Staff, Till
from .history import PLENTY, SITES
from .regions import RegionalCluster
from .servers import DrawnCluster, comes_true
from .trade import Trade

OF_REGIONS = ["outage", "loss", "loss_with_flag"]
OF_RESTORES = ["restore", "restore_with_flag"]


class Disaster:
    """A clerk is an operator's handheld, at each site, that suffers no fault of its own."""

    def __init__(self, cluster: DrawnCluster, trade: Trade, name: str) -> None:
        self.cluster = cluster
        self.trade = trade
        self.name = name
        self.takes_flag = name.endswith("with_flag")
        self.draw = random.Random(f"{cluster.given.seed}/disaster")
        self.clerks = {site: Staff(cluster, f"{site}-clerk", site, "operator") for site in SITES}

    def note(self, what: str, **fields: object) -> None:
        self.cluster.note("operator", what, **fields)

    def strike(self) -> None:
        raise NotImplementedError

    def handhelds(self) -> list[Staff]:
        return [client for client in self.cluster.clients if not client.is_gone]

    def draw_till(self, site: str) -> Till:
        return self.draw.choice([one for one in self.handhelds() if isinstance(one, Till) and one.home == site])

    def finish_stock_changes(self, clerk: Staff) -> None:
        """Operators' changes do not come back from handhelds. So each gets its answer now, and no more are made."""
        self.trade.may_change_stock = False
        for office in (one for one in self.handhelds() if one.role == "operator"):
            with office.counter:
                pass
        at_each_site = [{"scope": site, "item": f"{GUEST_PREFIX}{next(NUMBERS)}", "count": 30} for site in SITES]
        for item in self.trade.tried_items + at_each_site:
            wait_until(lambda item=item: self.trade.create(clerk, item, PATIENCE_MS), f"{item} is created")
        for op, fields in self.trade.stock_changes:
            clerk.ask(op, **fields, timeout_ms=PATIENCE_MS)

    @contextlib.contextmanager
    def harassed(self, *faults: str) -> Iterator[None]:
        """Only these faults of servers go on. The others wait for a `sync` or a move, and so for the operator."""
        def harass() -> None:
            while not is_over.wait(self.draw.uniform(1, 5)):
                fault = self.draw.choice(faults)
                victim = self.draw.choice(self.cluster.running())
                self.cluster.note(f"server{victim.number}", "server fault", fault=fault)
                getattr(self.cluster, fault)(victim)

        is_over = threading.Event()
        thread = spawn(harass)
        try:
            yield
        finally:
            is_over.set()
            thread.join()

    def expect_served(self, handhelds: list[Staff], when: str) -> None:
        def is_served(one: Staff) -> None:
            self.note("served", when=when, name=one.name, is_served=comes_true(one.edit_and_sync))

        together([(is_served, one) for one in handhelds])

    def release(self, lost_scopes: list[str]) -> None:
        """Every handheld has delivered by now, so the operator's word is true."""
        self.expect_served(self.handhelds(), "once all are back")
        self.cluster.wait_until_repaired()
        self.cluster.expect_leaders("after a disaster")
        self.note("frozen", lost_scopes=lost_scopes, reports=read_stock(self.clerks[SITES[0]]))
        self.cluster.release_frozen()
        self.trade.creator = None
        self.trade.may_change_stock = True


class Outage(Disaster):
    """Twice, a site's region is down, and comes back with no operator. A till that had only a far host's receipts is destroyed."""

    cluster: RegionalCluster

    def enrol_witness(self, site: str) -> Staff:
        witness = Staff(self.cluster, f"witness{next(NUMBERS)}", site, "member")
        witness.start()
        witness.wait_until_open()
        wait_until(witness.edit_and_sync, f"{witness.name} has synced")
        return witness

    def kill_and_watch(self, site: str, witness: Staff) -> None:
        """Nothing else fails meanwhile, but for other handhelds."""
        for server in self.cluster.servers_in(self.cluster.placed[site]):
            server.stop()
        since = time.monotonic()
        group = self.trade.sell_unlimited(witness).get("group")
        comes_true(lambda: must(witness, "status")["unreceived_groups"] == 0)
        self.note("sold with its region down", group=group, since=since)

    def trade_elsewhere(self, site: str) -> None:
        [clerk] = (clerk for clerk in self.clerks.values() if clerk.home != site)
        self.expect_served([clerk], "while another region is down")
        dead = set(map(str, self.cluster.numbers_in(self.cluster.placed[site])))
        wait_until(lambda: dead <= self.cluster.overview()["absent"].keys() and "tour" in self.cluster.leaders(), "the root goes on")
        time.sleep(3)  # Each leader notices a silence by itself.
        item = {"scope": "tour", "item": f"{GUEST_PREFIX}{next(NUMBERS)}", "count": 90}
        is_created = not self.cluster.was_root_forced() and comes_true(lambda: self.trade.create(clerk, item, 20_000))
        self.note("sold elsewhere", was_root_forced=self.cluster.was_root_forced(), old=clerk.buy(PLENTY, 1, 60_000),
                  new=clerk.buy(item, 90, 60_000) if is_created else "not created")

    def strike(self) -> None:
        for site in self.draw.sample(SITES, len(SITES)):
            time.sleep(self.cluster.given.seconds / 3)
            with self.cluster.calm, self.cluster.sound_links:
                self.cluster.wait_until_placed()
                witness = self.enrol_witness(site)
                self.kill_and_watch(site, witness)
                witness.destroy()
                self.trade_elsewhere(site)
                for server in self.cluster.servers_in(self.cluster.placed[site]):
                    server.start()


class Loss(Outage):
    """A site's region trades on for a while with no uplink, and is then gone for good, with all that only it had."""

    def give_up(self, region: str, *flags: str) -> tuple[bool, list[str]]:
        """Whether the command says that the wait is over, and the handhelds that it lists."""
        done = self.cluster.command("cluster", "give-up-region", region, *flags, check=False)
        self.note("gave up", flags=flags, said=done.stdout + done.stderr)
        return done.returncode == 0, sorted(re.findall(r"^\w+/(\S+) \(", done.stdout + done.stderr, re.MULTILINE))

    def devices_of(self, site: str) -> list[str]:
        listed = map(json.loads, self.cluster.command("cluster", "devices", "--json").stdout.splitlines())
        return [device["name"] for device in listed if device.get("home") == site]

    def call_the_roll(self, region: str, away: list[str]) -> None:
        def has_answer() -> bool:
            answers.append(self.give_up(region))
            is_over, listed = answers[-1]
            return is_over or listed == away

        answers: list[tuple[bool, list[str]]] = []
        comes_true(has_answer)
        self.note("roll", away=away, is_over=answers[-1][0], listed=answers[-1][1])

    def strike(self) -> None:
        site, other = self.draw.sample(SITES, len(SITES))
        late = self.draw_till(site)
        time.sleep(self.cluster.given.seconds / 2)
        with self.cluster.calm, contextlib.ExitStack() as absence:
            with self.cluster.sound_links:
                self.cluster.wait_until_placed()
                witness = self.enrol_witness(site)
                self.finish_stock_changes(self.clerks[other])
                # An edit that follows these reads comes back only from a server that has all those changes.
                read_stock(self.clerks[other])
                wait_until(self.clerks[other].edit_and_sync, "the changes to stock have left their regions")
                region = self.cluster.placed[site]
                lost_scopes = [scope for scope, name in self.cluster.placed.items() if name == region]
                self.note("struck", disaster=self.name, devices=self.devices_of(site))
                with self.cluster.network.cut(self.cluster.border(region, with_its_sites=True)):
                    time.sleep(self.draw.uniform(1, 6))
                    absence.enter_context(self.cluster.network.cut(lambda caller, _: caller == late.name))
                    for server in self.cluster.servers_in(region):
                        server.stop()
                    # Bytes that the cut has held must not arrive after all.
                    self.cluster.network.reset(self.cluster.border(region, with_its_sites=True))
                self.kill_and_watch(site, witness)
                if self.takes_flag:
                    witness.destroy()
                self.trade_elsewhere(site)
                self.cluster.forget(region)
            self.cluster.is_calling_the_roll = True
            with self.harassed("pause", "limp"):
                self.give_up(region)
            # A till starts over only once every server has been in touch for a while on end.
            with self.cluster.sound_links:
                self.call_the_roll(region, sorted([late.name, witness.name] if self.takes_flag else [late.name]))
                self.expect_served([self.clerks[other]], "while another site's till is waited for")
                if not self.takes_flag:
                    absence.close()
                flags = ["--accept-selling-twice"] if self.takes_flag else []
                self.note("waited", is_over=comes_true(lambda: self.give_up(region, *flags)[0]))
                self.expect_served([one for one in self.handhelds() if one is not late], "once the wait is over")
                absence.close()
                self.release(lost_scopes)
            self.cluster.is_calling_the_roll = False


class Restore(Disaster):
    """The backup is taken under all the drawn faults. The tills trade on through the restore and its recovery."""

    def __init__(self, cluster: DrawnCluster, trade: Trade, name: str) -> None:
        super().__init__(cluster, trade, name)
        # A `create_items` that never arrived passes for one that the backup lacks, and the recovery then needs its flag.
        trade.creator = self.clerks[SITES[0]]

    def back_up(self) -> Path:
        def is_whole() -> bool:
            path.unlink(missing_ok=True)
            done = self.cluster.command("backup", path)
            return "short" not in (done.stdout + done.stderr).replace(str(path), "").lower()

        path: Path = self.cluster.given.folder / "chaos.backup"
        wait_until(is_whole, "a backup is whole")
        return path

    def restore(self, backup: Path) -> None:
        cluster = self.cluster
        cluster.stop()
        self.note("struck", disaster=self.name)
        restored = cluster.given.folder / "restored"
        cluster.command("restore", backup, "--into", restored)
        cluster.folder = restored
        for number, server in list(cluster.servers.items()):
            replace_contents(server.data, restored / f"data-{number}")
            shutil.rmtree(restored / f"data-{number}")
            cluster.add(number, data=server.data)
        cluster.wait_until_repaired()
        cluster.expect_leaders("after a restore")

    def recovery(self, *flags: str) -> tuple[bool, list[str]]:
        shown = json.loads(self.cluster.command("cluster", "recovery", "--json", *flags).stdout)
        return shown["stage"] != "open", sorted(missing["subject"] for missing in shown["missing"])

    def strike(self) -> None:
        late = self.draw_till(self.draw.choice(SITES))
        time.sleep(self.cluster.given.seconds / 3)
        self.finish_stock_changes(self.clerks[SITES[0]])
        backup = self.back_up()
        time.sleep(self.cluster.given.seconds / 6)
        with self.cluster.calm, contextlib.ExitStack() as absence:
            absence.enter_context(self.cluster.network.cut(lambda caller, _: caller == late.name))
            self.restore(backup)
            with self.harassed("kill_briefly", "kill_all", "kill_while_starting", "pause", "limp", "hunt_leader"):
                comes_true(lambda: self.recovery() == (False, [late.name]))
                is_over, listed = self.recovery()
                self.note("roll", away=[late.name], is_over=is_over, listed=listed)
                if not self.takes_flag:
                    absence.close()
                flags = ["--accept-losing-edits"] if self.takes_flag else []
                self.note("waited", is_over=comes_true(lambda: self.recovery(*flags)[0]))
                self.expect_served([one for one in self.handhelds() if one is not late], "once the wait is over")
            absence.close()
            self.release(list(self.cluster.hosts))


KINDS: dict[str, type[Disaster]] = {
    "outage": Outage, "loss": Loss, "loss_with_flag": Loss, "restore": Restore, "restore_with_flag": Restore,
}
