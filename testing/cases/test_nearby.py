"""Devices that talk to each other, and revocations on site."""

import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, Cluster, Refused, eventually, expect, line, result, sync, until
from cases.rig.wifi import Wifi


def meet(*devices):
    until(lambda: all(device.status("neighbours") == len(devices) - 1 for device in devices))


def revoke_on_site(cluster, stolen, witness):
    witness.ask("revoke", code=max(cluster.must("cluster", "revoke", stolen.id, "--on-site").split(), key=len))


@mark.fixed("design-16")
def test_two_tills_that_are_in_contact_pay_a_refund_once():
    cluster = Cluster()
    one, other = (cluster.device("supervisor", name, options=cluster.nearby) for name in ("one", "other"))
    for till in (one, other):
        till.ask("watch_orders", day="fri")
    meet(one, other)
    sales = [one.sell(id, ENTRY)["sale"] for id in range(11)]
    sync(one, other)

    def is_paid_once(sale, apart_s):
        one.ask("refund", sale=sale)
        if not apart_s:
            one.sync()  # The first till alone: every host then has the refund.
        time.sleep(apart_s)
        if CONTROL:
            sync(one, other)
        return "error" in other.attempt("refund", sale=sale)

    expect(all(is_paid_once(sale, 0) for sale in sales[1:]), "online and just after the servers had it, both paid")
    for till in (one, other):
        till.ask("watch_gate", day="fri")  # Now each hears the other's hints too.
    sync(one, other)
    if not CONTROL:
        cluster.kill()
    expect(is_paid_once(sales[0], 5), "as neighbours with no uplink, and 5 s apart, both paid")


@mark.fixed("screens-2")
@mark.parametrize("change", [{"op": "refund"}, {"op": "transfer", "to": {"name": "Bo"}}], ids=["refund", "transfer"])
def test_two_tills_that_open_no_gate_end_a_ticket_once_with_no_uplink(change):
    cluster = Cluster()
    one, other = (cluster.device("supervisor", name, options=cluster.nearby) for name in ("one", "other"))
    for till in (one, other):
        till.ask("watch_orders", day="fri")
    meet(one, other)
    sales = [one.sell(id, ENTRY)["sale"] for id in range(10)]
    sync(one, other)
    if not CONTROL:
        cluster.kill()

    def is_done_once(sale):
        one.ask(**change, sale=sale)
        time.sleep(3)
        return "error" in other.attempt(**change, sale=sale, places=[1], **({} if change["op"] == "refund" else {"line": "1"}))

    expect(any(is_done_once(sale) for sale in sales), "a till never hears what its neighbour has done")


@mark.fixed("screens-2-elsewhere")
def test_so_they_do_with_a_ticket_for_another_site():
    cluster = Cluster(south=[1, 2, 3])
    one, other = (cluster.device("supervisor", name, options=cluster.nearby) for name in ("one", "other"))
    for till in (one, other):
        till.ask("watch_orders", day="fri")
    meet(one, other)
    sale = one.sell(1, ENTRY, gate_site="north" if CONTROL else "south")["sale"]
    sync(one, other)
    cluster.kill()
    one.ask("refund", sale=sale)
    time.sleep(10)  # Nothing but a second payment shows whether the hint has come.
    expect("error" in other.attempt("refund", sale=sale), "both pay")


@mark.fixed("screens-2")
@mark.parametrize("is_void_first", [False, True])
def test_a_cashiers_void_and_a_supervisors_refund_pay_once_with_no_uplink(is_void_first):
    cluster = Cluster()
    cashier, desk = (cluster.device(role, options=cluster.nearby) for role in ("cashier", "supervisor"))
    desk.ask("watch_orders", day="fri")
    meet(cashier, desk)
    sale = cashier.sell(1, ENTRY)["sale"]
    sync(cashier, desk)
    if not CONTROL:
        cluster.kill()
    steps = [(cashier, "void"), (desk, "refund")]
    (first, first_op), (second, second_op) = steps if is_void_first else reversed(steps)
    first.ask(first_op, sale=sale)
    time.sleep(10)  # Nothing but a second payment shows whether the hint has come.
    expect("error" in second.attempt(second_op, sale=sale), "both pay")


@mark.fixed("K19")
def test_revoking_a_gate_keeps_the_entries_that_it_had_told_of():
    cluster = Cluster()
    till, stolen, other = cluster.device("till"), *(cluster.gate(name, options=cluster.nearby) for name in ("stolen", "other"))
    used, *probes = (till.sell(id, ENTRY, codes=True) for id in range(60))
    sync(till, stolen, other)
    meet(stolen, other)
    cluster.must("cluster", "devices")
    cluster.kill()
    assert stolen.scan(used) == "admitted"
    wait_for_hints(stolen, other, probes)
    stolen.kill()
    if not CONTROL:
        revoke_on_site(cluster, stolen, other)
    time.sleep(2)
    expect(other.scan(used) != "admitted", "a ticket that a neighbour had admitted gets in again")


def wait_for_hints(sender, receiver, tickets):
    """Spends tickets until the receiver has heard of one's entry."""
    for ticket in tickets:
        assert sender.scan(ticket) == "admitted"
        time.sleep(3)
        if receiver.scan(ticket) == "duplicate":
            return
    raise AssertionError("no hint arrives")


@mark.fixed("handheld-11")
def test_neighbours_hear_of_scans_and_refunds_from_before_nearby_was_on():
    cluster = Cluster()
    desk = cluster.device("supervisor", options=cluster.nearby)
    east, west = (cluster.gate(name, options=cluster.nearby) for name in ("east", "west"))
    used, refunded, *probes = (desk.sell(id, ENTRY, codes=True) for id in range(60))
    desk.ask("watch_orders", day="fri")
    sync(desk, east, west)
    meet(desk, east, west)  # They now know each other's addresses, as mDNS would tell them.
    cluster.kill()

    def restart(options):
        for device in (desk, east, west):
            device.options = options
            device.close().open()

    restart(cluster.nearby if CONTROL else [])
    assert east.scan(used) == "admitted"
    desk.ask("refund", sale=refunded["sale"])
    restart(cluster.nearby)
    meet(desk, east, west)
    wait_for_hints(east, west, probes)
    expect(west.scan(used) != "admitted", "a ticket that a neighbour had admitted gets in again")
    expect(west.scan(refunded) != "admitted", "a ticket that a neighbour had refunded gets in")


@mark.fixed("clients-5")
def test_gates_whose_role_reads_only_one_day_hear_each_other():
    readable = "gate/" if CONTROL else "gate/fri/"
    cluster = Cluster(roles=f'[role.friday]\nread = ["@home:{readable}"]\ncreate = ["@home:gate/fri/*/*/*/*/scan/*{{device}}"]\n')
    till = cluster.device("till")
    ticket = till.sell(1, ENTRY, codes=True)
    till.sync()
    try:
        east, west = (cluster.device("friday", name, options=cluster.nearby) for name in ("east", "west"))
        for gate in (east, west):
            gate.ask("watch_gate", day="fri")
    except Refused as refusal:
        assert "role" in str(refusal)
        return
    meet(east, west)
    cluster.kill()
    expect_one_entry(east, west, ticket)


def expect_one_entry(one, other, ticket):
    assert one.scan(ticket) == "admitted"
    time.sleep(5)
    expect(other.scan(ticket) != "admitted", "two gates on one network both admit the ticket")


@mark.fixed("design-6")
def test_a_revocation_on_site_outlives_a_restart_without_nearby():
    cluster = Cluster(is_proxied=True)
    stolen, gate = cluster.device("till", "stolen"), cluster.gate(options=cluster.nearby)
    cluster.network.split({gate.name})
    ticket = stolen.offline().sell(1, ENTRY, codes=True)
    revoke_on_site(cluster, stolen, gate)
    assert gate.scan(ticket) == "refused"
    if not CONTROL:
        gate.options = cluster.network.proxy(gate.name)
    try:
        gate.close().open()
    except Refused as refusal:
        assert "nearby" in str(refusal)
        return
    expect(gate.scan(ticket) == "refused", "the gate admits the stolen till's code")
    cluster.heal()
    gate.sync()
    expect(eventually(lambda: stolen.online().status("barred"), 30), "the servers never hear of the revocation")


@mark.fixed("K33")
def test_reinstate_works_or_fails_while_a_revocation_is_still_on_site():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate(options=cluster.nearby)
    cluster.must("cluster", "devices")
    revoke_on_site(cluster, till, gate.offline())
    if CONTROL:
        gate.online()
        until(lambda: till.status("barred"))
    if cluster.command("cluster", "reinstate", "till").worked:
        gate.online().sync()
        eventually(lambda: till.status("barred"), 60)
        expect(eventually(lambda: not till.status("barred"), 20), "`reinstate` succeeded, and the till ends up barred")


def gates_and_ticket():
    """Two gates that are closed, and whose servers are gone."""
    cluster = Cluster()
    till, gates = cluster.device("till"), [cluster.gate("east"), cluster.gate("west")]
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, *gates)
    cluster.kill()
    return gates[0].close(), gates[1].close(), ticket


def open_on(handheld, device, *address):
    device.under = handheld.under
    return device.open("--nearby", *address)


@mark.fixed("outside-8")
@mark.needs("namespaces")
def test_gates_that_start_before_their_switch_meet():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    handhelds = {port: wifi.handheld(port, f"10.7.0.{number}/24") for number, port in enumerate(("one", "other"), 1)}
    for port in [] if CONTROL else handhelds:
        wifi.ip(f"link set {port} down")
    time.sleep(2)
    open_on(handhelds["one"], one)
    open_on(handhelds["other"], other)
    time.sleep(4)
    for port in handhelds:
        wifi.ip(f"link set {port} up")
    eventually(lambda: one.status("neighbours"), 90)
    expect_one_entry(one, other, ticket)


@mark.fixed("outside-9")
@mark.needs("namespaces")
def test_gates_meet_soon_after_their_access_points_are_joined():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    if CONTROL:
        wifi.join()
    open_on(wifi.handheld("one", "10.7.0.1/24", "east"), one)
    open_on(wifi.handheld("other", "10.7.0.2/24", "west"), other)
    if not CONTROL:
        time.sleep(133)  # The pause between two queries has by then doubled to over two minutes.
        wifi.join()
    eventually(lambda: one.status("neighbours"), 68)
    expect_one_entry(one, other, ticket)


@mark.fixed("outside-18")
@mark.needs("namespaces")
def test_gates_meet_on_a_network_with_only_ipv6():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    handhelds = [wifi.handheld(f"port-{number}", f"10.7.0.{number}/24" if CONTROL else f"fd00:7::{number}/64") for number in (1, 2)]
    time.sleep(3)
    open_on(handhelds[0], one)
    open_on(handhelds[1], other)
    eventually(lambda: one.status("neighbours"), 38)
    expect_one_entry(one, other, ticket)


@mark.fixed("outside-10")
@mark.needs("namespaces")
def test_a_till_whose_nearby_address_is_gone_opens_and_sells():
    cluster = Cluster()
    cluster.office(poncho=50)
    till, handheld = cluster.device("till"), Wifi().handheld("till", "10.7.0.1/24")
    till.hold("poncho", count=10)
    open_on(handheld, till.close(), "10.7.0.1:7500").sell(1, line("poncho"))
    if not CONTROL:
        handheld.ip("address flush dev wlan")
    try:
        open_on(handheld, till.close(), "10.7.0.1:7500")
    except Refused as refusal:
        expect(False, str(refusal))
    expect(result(till.offer(2, line("poncho"))) == "confirmed", "the till does not sell what it holds")


@mark.fixed("outside-10")
@mark.needs("namespaces")
def test_a_gate_that_opened_without_its_nearby_address_meets_the_others_once_it_has_it():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    late = wifi.handheld("one", "10.7.0.1/24")
    if not CONTROL:
        late.ip("address flush dev wlan")
    open_on(wifi.handheld("other", "10.7.0.2/24"), other)
    try:
        open_on(late, one, "10.7.0.1:0")
    except Refused as refusal:
        expect(False, str(refusal))
    late.ip("address replace 10.7.0.1/24 dev wlan")
    eventually(lambda: one.status("neighbours"), 38)
    expect_one_entry(one, other, ticket)
