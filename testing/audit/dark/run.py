"""Gates that hear each other with no uplink, under kills, power cuts and partitions. It needs root.

Guests buy passes, come in, go out, are refunded and try again, at any gate. The site loses its uplink, and its handhelds are
killed, lose power, and are cut off from each other. An operator then revokes a till on site, and at last the uplink returns.
"""

import json
import random
import threading
import time

from ..rig.cluster import Cluster
from ..rig.record import Recorder
from ..rig.threads import together, wait_until
from .handhelds import DAY, FIRST_PORT, HOME, PASS, ROLES, Handheld
from .latecomers import join_after_many_scans, meet_by_multicast

SHORT = ["--seconds", "25", "--missed-scans", "1000"]


class Site:
    def __init__(self, cluster):
        self.cluster, self.draw, self.guests, self.sales = cluster, cluster.draw, [], iter(range(10**9))
        self.gates = [Handheld(cluster, f"gate{number}", "gate") for number in range(cluster.given.gates)]
        self.tills = [Handheld(cluster, f"till{number}", "supervisor") for number in range(3)]
        self.all = self.gates + self.tills

    def uplink_down(self):
        return self.cluster.network.cut(lambda _, port: port < FIRST_PORT)

    def wait_for_neighbours(self):
        wait_until(lambda: all(it.call("status")["neighbours"] >= 3 for it in self.all), "every handheld has neighbours")

    def sell(self, till):
        sold = till.call("sell", sale=f"{HOME}/{DAY}/box/{next(self.sales)}", lines=[PASS], codes=True)
        return sold and {"till": till, "sale": sold["sale"], "codes": [sold["codes"][0]["code"]], "busy": threading.Lock()}

    def sell_in_advance(self) -> None:
        """Before the clock starts, or a slow disk would leave no time for anything but selling."""
        def sell_ten(till: Handheld) -> None:
            for _ in range(10):
                self.guests.extend(filter(None, [self.sell(till)]))

        together([(sell_ten, till) for till in self.tills * 10])

    def need_each_hint(self) -> None:
        """Leads guests between two gates and a till, until a hint has decided each of three verdicts."""
        decided = set()

        def lead_a_guest() -> bool:
            till, (first, second) = self.draw.choice(self.tills), self.draw.sample(self.gates, 2)
            guest = self.sell(till)

            def scan(gate: Handheld, leaves: bool = False) -> None:
                time.sleep(0.5)
                answer = gate.call("scan", code=guest["codes"][0], day=DAY, exit=leaves)
                if answer["hinted_by"]:
                    decided.add(answer["verdict"])

            scan(first)
            scan(second)
            scan(second, leaves=True)
            scan(first)
            till.call("refund", sale=guest["sale"])
            scan(second)
            return decided >= {"duplicate", "admitted", "void"}

        wait_until(lead_a_guest, "hints have decided each verdict")

    def visit(self, until, draw):
        """A guest does one thing at a time, so the record has each one's story in order."""
        while time.time() < until:
            time.sleep(draw.expovariate(25))
            if draw.random() < 0.15:
                self.guests += filter(None, [self.sell(draw.choice(self.tills))])
            elif (guest := draw.choice(self.guests[-draw.choice([300, 10**9]):]))["busy"].acquire(blocking=False):
                [deed] = draw.choices(["enter", "leave", "refund", "upgrade"], [70, 20, 6, 4])
                if deed == "refund":
                    guest["till"].call("refund", sale=guest["sale"])
                elif deed == "upgrade":
                    upgraded = guest["till"].call("upgrade", sale=guest["sale"], to=PASS, codes=True)
                    guest["codes"] += [code["code"] for code in (upgraded or {}).get("codes", [])]
                else:
                    draw.choice(self.gates).call("scan", code=draw.choice(guest["codes"]), day=DAY, exit=deed == "leave")
                guest["busy"].release()

    def trade(self, seconds, faults=()):
        until = time.time() + seconds
        together([(self.suffer, until, list(faults))] + [(self.visit, until, random.Random(self.draw.random())) for _ in range(6)])

    def suffer(self, until, faults):
        while faults:
            for fault in self.draw.sample(faults, len(faults)):
                time.sleep(self.draw.choice([0.2, 1, 7]))
                if time.time() >= until:
                    return
                fault()

    def kill(self, victims=None, loses_power=False):
        victims = victims or self.draw.sample(self.all, self.draw.randint(1, 3))
        for victim in victims:
            victim.stop()
        for victim in victims * loses_power:
            self.cluster.note(victim.name, "lost power")
            victim.disk.cut_power()
        time.sleep(self.draw.uniform(0, 3))
        together([(victim.start,) for victim in victims])

    def cut_power(self):
        self.kill(loses_power=True)

    def black_out(self):
        self.kill(self.all, loses_power=True)

    def split(self, bridges=()):
        """Two sides reach each other only through the bridges, if there are any."""
        others = self.draw.sample([it for it in self.all if it not in bridges], len(self.all) - len(bridges))
        count = self.draw.randrange(1, len(others))
        sides = [others[:count], others[count:]]
        apart = {(one.name, other.port) for these, those in (sides, sides[::-1]) for one in these for other in those}
        self.cluster.note("wifi", "split", sides=[[it.name for it in side] for side in sides], bridges=[it.name for it in bridges])
        with self.cluster.network.cut(lambda caller, port: (caller, port) in apart):
            time.sleep(self.draw.uniform(7, 12) if bridges else self.draw.uniform(1, 10))
        self.cluster.note("wifi", "healed")

    def split_but_for_a_till(self):
        self.split([self.draw.choice(self.tills)])

    def revoke_a_till(self):
        """Returns the id of the till."""
        thief = self.tills[0]
        [code] = self.sell(thief)["codes"]
        signed = self.cluster.command("cluster", "revoke", thief.name, "--on-site").stdout
        revoked = self.gates[0].call("revoke", code=signed)["revoked"]
        self.black_out()
        for gate in self.gates:
            def refuses(gate=gate):
                return gate.call("scan", code=code, day=DAY, items=["none"]).get("reason") == "revoked"

            wait_until(refuses, f"{gate.name} refuses the revoked till's code")
        wait_until(lambda: thief.call("status")["barred"] == "revoked", "the till knows that it is revoked")
        return revoked


def add_options(parser):
    parser.add_argument("--seconds", type=float, default=150, help="of faults in the dark")
    parser.add_argument("--gates", type=int, default=8)
    parser.add_argument("--missed-scans", type=int, default=100_000, help="by a gate that joins late")


def run(given, verdict):
    recorder = Recorder(given.folder / "dark.record")
    with Cluster(given, {"tour": [1, 2, 3], HOME: [1, 2, 3]}, {}, recorder.note, is_proxied=False) as cluster:
        (given.folder / "roles.toml").write_text(ROLES)
        cluster.command("cluster", "set-roles", given.folder / "roles.toml")
        site = Site(cluster)
        site.wait_for_neighbours()
        site.sell_in_advance()
        site.trade(5)
        with site.uplink_down():
            site.trade(given.seconds, [site.kill, site.cut_power, site.black_out, site.split, site.split_but_for_a_till])
            site.need_each_hint()
        for handheld in site.all * 2:
            handheld.sync()
        for gate in site.gates:
            gate.call("gate_list", day=DAY)
        recorder.close()

        with site.uplink_down():
            revoked = site.revoke_a_till()

        def barred():
            devices = map(json.loads, cluster.command("cluster", "devices", "--json").stdout.splitlines())
            return [it for it in devices if it["standing"] == "revoked"]

        wait_until(barred, "the servers have the revocation")
        verdict.expect("revocation_reaches_the_servers", [it["device"] for it in barred()] == [revoked], barred())
        if given.may_mount:
            meet_by_multicast(site, verdict)
        join_after_many_scans(site, verdict, given.missed_scans)
        verdict.expect("no_alarm", not cluster.count_alarms())
    for image in given.folder.glob("*.image"):
        image.unlink()
