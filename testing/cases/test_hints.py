"""What gates and desks keep of their neighbours' hints, while the site has no uplink."""

import glob
import time
from pathlib import Path

from cases.rig import CONTROL, ENTRY, Cluster, eventually, expect, sync, until
from cases.rig.cluster import SHIPPED_ROLES
from pytest import mark


def meet(*devices):
    until(lambda: all(device.status("neighbours") == len(devices) - 1 for device in devices))


def verdict(gate, code, day="fri"):
    """Or else the error's code, since a gate that cannot tell may say so."""
    answer = gate.attempt("scan", code=code["code"], day=day)
    return answer.get("verdict") or answer["error"]["code"]


def hears(listener, speaker, probes):
    """Waits until one gate has heard all that another has scanned. An author's hints come in order."""

    def is_heard():
        probe = probes.pop()
        assert verdict(speaker, probe) == "admitted"
        time.sleep(1)
        return verdict(listener, probe) == "duplicate"

    until(is_heard)


def single_tickets(till, count):
    sales = [{"op": "sell", "sale": f"north/fri/main/{id}", "lines": [ENTRY], "codes": True} for id in range(count)]
    return [answer["codes"][0] for answer in till.pipeline(sales)]


class Clock:
    """All the clocks of the programs that run `under` it, which a case can put forward while they run."""

    def __init__(self):
        [library, *_] = glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/*/*/faketime/libfaketimeMT.so.1")
        self.file = Path("clock").resolve()
        self.set(hours=0)
        self.under = ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={self.file}", "FAKETIME_NO_CACHE=1", "NO_FAKE_STAT=1"]

    def set(self, hours):
        Path("next-clock").write_text(f"+{hours}h")
        Path("next-clock").rename(self.file)


@mark.fixed("trial-1")
@mark.parametrize("asker", ["gate", "desk"])
def test_a_refund_that_neighbours_have_heard_of_lasts_through_a_weekend_with_no_uplink(asker):
    cluster, clock = Cluster(), Clock()
    on_site = {"options": cluster.nearby, "under": clock.under}
    first, second = (cluster.device("supervisor", name, **on_site) for name in ("first", "second"))
    gate = cluster.gate(**on_site)
    gate.ask("watch_gate", day="sun")
    for desk in (first, second):
        desk.ask("watch_orders", day="fri")
    weekend = first.sell(1, {**ENTRY, "days": ["fri", "sat", "sun"]}, codes=True)
    sync(first, second, gate)
    meet(first, second, gate)
    cluster.kill()
    first.ask("refund", sale=weekend["sale"])
    until(lambda: gate.scan(weekend) == "void", 1)
    time.sleep(3)
    assert second.attempt("refund", sale=weekend["sale"])["error"]["code"] == "conflict"

    clock.set(hours=23 if CONTROL else 25)
    time.sleep(12)  # Their timers must notice.
    meet(first, second, gate)
    time.sleep(3)
    if asker == "gate":
        expect(verdict(gate, weekend["codes"][0], "sun") != "admitted", "a gate admits the pass that it had called void")
    else:
        expect("error" in second.attempt("refund", sale=weekend["sale"]), "a desk pays the refund that it had refused")


@mark.fixed("trial-2")
def test_each_ticket_of_a_coach_party_gets_in_once_although_they_come_among_other_guests():
    party_size, others_between = 40 if CONTROL else 100, 80
    cluster = Cluster()
    till, east, west = cluster.device("till"), *(cluster.gate(name, options=cluster.nearby) for name in ("east", "west"))
    party = till.sell("coach", {**ENTRY, "count": party_size}, codes=True)["codes"]
    others = single_tickets(till, party_size * others_between + 100)
    sync(till, east, west)
    meet(east, west)
    cluster.kill()
    for code in party:
        assert verdict(east, code) == "admitted"
        east.pipeline([{"op": "scan", "code": others.pop()["code"], "day": "fri"} for _ in range(others_between)])
    hears(west, east, others)
    again = [code["place"] for code in party if verdict(west, code) == "admitted"]
    expect(not again, f"{len(again)} of the party's {party_size} tickets got in at both gates")


@mark.fixed("trial-3")
def test_a_gate_keeps_a_revoked_neighbours_entries_until_its_list_has_them():
    cluster = Cluster(is_proxied=True)
    till, missing, other = cluster.device("till"), *(cluster.gate(name, options=cluster.nearby) for name in ("missing", "other"))
    ticket, *probes = single_tickets(till, 100)
    sync(till, missing, other)
    meet(missing, other)

    def cut_other_off():
        cluster.network.allow(lambda caller, callee: caller != "other" or callee not in cluster.servers)
        until(lambda: not other.status("server"))

    cut_other_off()
    till.sell_beers(range(1000, 7000))  # The gate falls behind.
    till.sync()
    assert verdict(missing, ticket) == "admitted"
    hears(other, missing, probes)
    missing.sync().close()
    if not CONTROL:
        cluster.must("cluster", "revoke", missing.id)

    # The uplink returns for some seconds, and is thin.
    cluster.network.throttle(lambda sender, receiver: receiver == "other", 8000)
    cluster.network.allow(lambda caller, callee: True)
    until(lambda: other.status("server"))
    time.sleep(3)
    cut_other_off()
    expect(not eventually(lambda: verdict(other, ticket) == "admitted", 3, 1), "a ticket whose entry the servers have admits again")


@mark.fixed("trial-4")
def test_a_desk_that_has_heard_of_a_transfer_does_not_refund_that_ticket_with_the_buyers_line():
    cluster = Cluster()
    first, second = (cluster.device("supervisor", name, options=cluster.nearby) for name in ("first", "second"))
    gate = cluster.gate(options=cluster.nearby)
    for desk in (first, second):
        desk.ask("watch_orders", day="fri")
    sale = first.sell(1, {**ENTRY, "count": 4})["sale"]
    sync(first, second, gate)
    meet(first, second, gate)
    if not CONTROL:
        cluster.kill()
    passed_on = first.ask("transfer", sale=sale, places=[4], to={"name": "Bo"}, codes=True)
    sync(first, second, gate) if CONTROL else time.sleep(5)
    assert "error" in second.attempt("transfer", sale=sale, line="1", places=[4], to={"name": "Cy"}), "the desk has not heard"

    paid = second.attempt("refund", sale=sale, lines=["1"]).get("total", 0)
    sync(second, gate) if CONTROL else time.sleep(3)
    said = gate.scan(passed_on)
    expect(paid <= 3 * ENTRY["price"] and said == "admitted", f"the buyer got {paid} for three tickets, and the new holder heard {said}")


@mark.fixed("trial-5")
def test_a_spare_gate_heeds_neighbours_whose_role_is_newer_than_its_last_sync():
    cluster = Cluster()

    def at(port):
        return ["--nearby", f"{cluster.network.host}:{port}"]

    till, regular, spare = cluster.device("till"), cluster.gate("regular", options=at(20001)), cluster.gate("spare", options=at(20002))
    ticket, *probes = single_tickets(till, 100)
    sync(till, regular, spare)
    meet(regular, spare)
    spare.close()
    steward_role = '\n[role.steward]\nread = ["@home:gate/"]\ncreate = ["@home:gate/*/*/*/*/*/scan/*{device}"]\n'
    Path("roles.toml").write_text(SHIPPED_ROLES + steward_role)
    cluster.must("cluster", "set-roles", "roles.toml")
    steward = cluster.device("gate" if CONTROL else "steward", "steward", options=at(20003))
    steward.ask("watch_gate", day="fri")
    sync(regular, steward)
    meet(regular, steward)
    cluster.kill()

    spare.open()
    meet(regular, steward, spare)
    assert verdict(steward, ticket) == "admitted"
    hears(regular, steward, probes)
    hears(spare, regular, probes)
    time.sleep(5)
    expect(verdict(spare, ticket) != "admitted", "a gate with two neighbours admits whom one of them has admitted")
