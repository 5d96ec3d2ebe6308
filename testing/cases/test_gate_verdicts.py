"""Honest guests whom gates refuse or flag, and tickets that admit when they should not."""

import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, Cluster, eventually, expect, sync, until
from cases.rig.cluster import SHIPPED_ROLES
from cases.rig.processes import shifted_clock
from cases.rig.wifi import Wifi
from cases.test_nearby import expect_one_entry, gates_and_ticket, meet, open_on, wait_for_hints

VIP = ENTRY | {"item": "vip", "price": 9000}


@mark.bug("unseen-8")
def test_a_second_exit_counts_although_its_gate_is_a_little_slow():
    cluster = Cluster()
    till, main, dark = cluster.device("till"), cluster.gate("main"), cluster.gate("dark")
    side = cluster.gate("side", under=() if CONTROL else shifted_clock("-10m"))
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, main, side, dark)
    dark.offline()
    for gate, is_exit in (main, False), (main, True), (dark, False), (side, True):
        time.sleep(0.1)  # Scans are ordered by their clocks.
        sync(main, side)
        assert gate.scan(ticket, exit=is_exit) == ("left" if is_exit else "admitted")
    sync(dark.online(), side, main)
    expect(main.scan(ticket) == "admitted", "a guest who has come in twice and left twice is refused")


@mark.fixed("unseen-9")
def test_an_entry_before_a_transfer_is_not_flagged_although_its_gate_is_fast():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate(under=() if CONTROL else shifted_clock("+10m"))
    ticket = desk.sell(1, ENTRY, codes=True)
    sync(desk, gate)
    assert gate.scan(ticket) == "admitted"
    sync(gate, desk)
    time.sleep(1)  # The clocks order the two.
    desk.ask("transfer", sale=ticket["sale"], to={"name": "Bo"})
    sync(desk, gate)
    [scan] = gate.ask("ticket", sale=ticket["sale"])["ticket"]["scans"]
    expect(not scan["flagged"], "an entry that servers had before the transfer is flagged")


@mark.bug("unseen-10")
def test_a_party_gets_in_partly_by_name_and_partly_by_code():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    party = till.sell(1, ENTRY | {"count": 2}, codes=True)
    sync(till, gate)
    assert gate.ask("scan", sale=party["sale"], count=1)["verdict"] == "admitted"
    verdict = gate.scan({"codes": [party["codes"][1 if CONTROL else 0]]})
    expect(verdict == "admitted", f"one of two has come in, and the other is told {verdict}")


@mark.fixed("unseen-11")
def test_a_whole_orders_refund_voids_an_upgrade_that_only_a_neighbour_has_told_of():
    cluster = Cluster()
    one, other = desks = [cluster.device("supervisor", name, options=cluster.nearby) for name in ("one", "other")]
    gate = cluster.gate()
    for desk in desks:
        desk.ask("watch_orders", day="fri")
        desk.ask("watch_gate", day="fri")
    meet(one, other)
    ticket, probes = one.sell("order", ENTRY, BEER, codes=True), [one.sell(id, ENTRY)["sale"] for id in range(61)]
    sync(one, other)
    if not CONTROL:
        cluster.kill()
    upgrade = one.ask("upgrade", sale=ticket["sale"], line="1", to=VIP, codes=True)

    def hears_of_a_refund():
        probe = probes.pop()
        one.ask("refund", sale=probe)
        time.sleep(3)
        return "error" in other.attempt("refund", sale=probe)

    until(hears_of_a_refund)
    if CONTROL:
        sync(one, other)
    refund = other.attempt("refund", sale=ticket["sale"])
    cluster.restart()
    sync(one, other, gate)
    expect("error" in refund or gate.scan(upgrade) == "void", f"the order was refunded with {refund.get('total')}, and its ticket admits")


@mark.bug("unseen-12")
def test_an_entry_that_a_revoked_gate_never_uploaded_still_counts_once_servers_have_the_revocation():
    cluster = Cluster(is_proxied=True)
    till, stolen, other = cluster.device("till"), *(cluster.gate(name, options=cluster.nearby) for name in ("stolen", "other"))
    used, *probes = (till.sell(id, ENTRY, codes=True) for id in range(60))
    sync(till, stolen, other)
    meet(stolen, other)
    cluster.network.allow(lambda caller, server: caller != "stolen" or server not in cluster.servers)
    assert stolen.scan(used) == "admitted"
    wait_for_hints(stolen, other, probes)
    stolen.kill()
    if not CONTROL:
        cluster.must("cluster", "revoke", stolen.id)
    other.sync()
    admits = eventually(lambda: other.scan(used) == "admitted", 10 if CONTROL else 60, 1)
    expect(not admits, "a ticket that a neighbour had admitted gets in again")


@mark.fixed("unseen-13")
def test_an_offline_gate_admits_the_codes_of_a_role_that_was_widened_since_its_last_sync():
    kiosk = SHIPPED_ROLES[:SHIPPED_ROLES.index("[role.cashier]")].replace("role.till", "role.kiosk")
    cluster = Cluster(roles=kiosk.replace('sell = ["@home:", "@root:"]', 'sell = ["@home:beer"]'))
    gate = cluster.gate().offline()
    Path("roles.toml").write_text(SHIPPED_ROLES + kiosk)
    cluster.must("cluster", "set-roles", "roles.toml")
    cluster.office().sync()
    if CONTROL:
        gate.online().sync().offline()
    verdict = gate.scan(cluster.device("kiosk").offline().sell(1, ENTRY, codes=True))
    expect(verdict == "admitted", f"a genuine code is {verdict}")


@mark.fixed("unseen-13-earlier")
def test_a_gate_takes_no_word_of_an_earlier_till_that_its_role_was_widened_until_it_has_synced():
    """A stolen till of the narrow role could sign the same code."""
    kiosk = SHIPPED_ROLES[:SHIPPED_ROLES.index("[role.cashier]")].replace("role.till", "role.kiosk")
    cluster = Cluster(roles=kiosk.replace('sell = ["@home:", "@root:"]', 'sell = ["@home:beer"]'))
    till, gate = cluster.device("kiosk"), cluster.gate().offline()
    Path("roles.toml").write_text(SHIPPED_ROLES + kiosk)
    cluster.must("cluster", "set-roles", "roles.toml")
    cluster.office().sync()
    ticket = till.sync().offline().sell(1, ENTRY, codes=True)
    expect((verdict := gate.scan(ticket)) == "refused", f"a code that nothing vouches for is {verdict}")
    expect((verdict := gate.online().sync().scan(ticket)) == "admitted", f"a genuine code is {verdict}")


@mark.fixed("unseen-20")
@mark.needs("namespaces")
def test_gates_meet_on_a_network_with_only_link_local_addresses():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    handhelds = [wifi.handheld(f"port-{number}", f"{'fd00:7' if CONTROL else 'fe80'}::{number}/64") for number in (1, 2)]
    time.sleep(3)
    open_on(handhelds[0], one)
    open_on(handhelds[1], other)
    eventually(lambda: one.status("neighbours"), 38)
    expect_one_entry(one, other, ticket)
