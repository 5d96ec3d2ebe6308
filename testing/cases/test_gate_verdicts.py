"""Honest guests whom gates refuse or flag, and tickets that admit when they should not."""

import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, Cluster, eventually, expect, sync, until
from cases.rig.cluster import SHIPPED_ROLES
from cases.rig.processes import shifted_clock
from cases.rig.wifi import Wifi
from cases.test_nearby import expect_one_entry, gates_and_ticket, meet, open_on

VIP = ENTRY | {"item": "vip", "price": 9000}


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
