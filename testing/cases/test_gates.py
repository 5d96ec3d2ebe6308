"""Who gets in, and which entries are flagged."""

import time
from pathlib import Path

from pytest import mark

from cases.rig import CONTROL, ENTRY, NEW, OLD, Cluster, code_of, eventually, expect, result, sync
from cases.rig.cluster import SHIPPED_ROLES
from cases.rig.processes import shifted_clock


@mark.fixed("K18")
def test_an_exit_that_two_gates_read_lets_no_second_person_in():
    cluster = Cluster()
    till, main, side, dark = cluster.device("till"), cluster.gate("main"), cluster.gate("side"), cluster.gate("dark")
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, main, side, dark)
    dark.offline()

    def scan(gate, **more):
        time.sleep(1)  # Scans are ordered by their clocks.
        sync(main, side)
        return gate.scan(ticket, **more)

    assert scan(main) == "admitted" and scan(main, exit=True) == "left"
    if not CONTROL:
        scan(side, exit=True)
    assert scan(dark) == "admitted"
    dark.online().sync()
    expect(scan(main) != "admitted", "with the holder inside, a gate that has every scan admits the ticket")


@mark.fixed("K34")
def test_a_new_holder_gets_in_once_the_old_one_has_left_on_the_old_code():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    ticket = desk.sell(1, ENTRY, codes=True)

    def scan(receipt, **more):
        time.sleep(1)
        sync(desk, gate)
        return gate.scan(receipt, **more)

    assert scan(ticket) == "admitted"
    if CONTROL:
        scan(ticket, exit=True)
    transfer = desk.ask("transfer", sale=ticket["sale"], to={"name": "Bo"}, codes=True)
    if not CONTROL:
        scan(ticket, exit=True)
    verdict = scan(transfer)
    expect(verdict == "admitted", f"the new holder is told {verdict}")


@mark.fixed("clients-6")
def test_an_entry_on_a_code_that_a_transfer_had_voided_is_flagged():
    cluster = Cluster()
    desk, dark, lit = cluster.device("supervisor"), cluster.gate("dark"), cluster.gate("lit")
    ticket = desk.sell(1, ENTRY, codes=True)
    sync(desk, dark, lit)
    dark.offline()
    if CONTROL:
        desk.ask("refund", sale=ticket["sale"])
    else:
        transfer = desk.ask("transfer", sale=ticket["sale"], to={"name": "Bo"}, codes=True)
    desk.sync()
    time.sleep(2)
    assert dark.scan(ticket, scan="old") == "admitted"
    sync(dark.online(), lit)
    if not CONTROL:
        lit.scan(transfer, scan="new")
    scans = {scan["scan"]: scan for scan in lit.ask("ticket", sale=ticket["sale"])["ticket"]["scans"]}
    expect(scans["old"]["flagged"], "the entry on the old code is not flagged")


@mark.fixed("handheld-9", race=True)
def test_a_slow_watch_that_has_ended_does_not_delay_a_gates_list():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    ticket = desk.sell(1, ENTRY, codes=True)
    screen = gate.send("watch", prefix="gate/fri/", events=True, interval_ms=0 if CONTROL else 60_000)
    if gate.answer(screen) == {}:
        gate.ask("unwatch", watch=screen)
    sync(desk, gate)
    desk.ask("refund", sale=ticket["sale"])
    desk.sync()
    eventually(lambda: any(event.get("ended") for event in list(gate.events)), 10)
    expect(gate.scan(ticket) == "void", "an online gate has not heard of a refund of 10 s ago")


@mark.fixed("design-7")
def test_the_code_of_a_transfer_at_another_sites_gateway_admits_offline():
    cluster = Cluster(south=[1, 2, 3])
    till, gate = cluster.device("till"), cluster.gate()
    ticket = till.sell(1, ENTRY, codes=True, customer={"name": "Ada"})
    sync(till, gate)
    gate.offline()
    gateway = cluster.gateway(home="north" if CONTROL else "south")
    status, transfer = gateway.call("/v1/transfers", {"sale": ticket["sale"], "to": {"name": "Bo"}})
    assert status < 500, transfer
    if status in (200, 202):
        status, ticket = gateway.call(f"/v1/orders/{ticket['sale']}/codes?line={transfer['lines'][0]['line']}")
        expect(status == 200, f"the gateway voided the old code, and gives no new one: {ticket}")
    expect(gate.scan(ticket) == "admitted", "the holder's code is refused")


@mark.fixed("stress-12")
def test_no_role_reprints_a_code_that_gates_refuse():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    sale = till.sell(1, ENTRY)["sale"]
    sync(till, gate)
    reprint = cluster.device("till" if CONTROL else "inspector", "desk").attempt("codes", sale=sale)
    expect(not reprint.get("codes") or gate.sync().scan(reprint) == "admitted", "the reprint of a valid ticket is refused")


@mark.fixed("outside-13")
def test_a_code_admits_whatever_the_layout_of_the_keyboard_that_a_scanner_types_on():
    american = "ABCDEFGHIJKLMNOPQRSTUVWXYZ1234567:"
    # What libxkbcommon gives for those keys.
    layouts = {"Czech QWERTZ": 'ABCDEFGHIJKLMNOPQRSTUVWXZY+ěščřžý"'} if CONTROL else {
        "Slovak QWERTZ": 'ABCDEFGHIJKLMNOPQRSTUVWXZY+ľščťžý"',
        "Czech QWERTY": 'ABCDEFGHIJKLMNOPQRSTUVWXYZ+ěščřžý"',
        "Bulgarian": "ѝФЪАЕОЖГСТНВПХДЗыИЯШКЭУЙЩЮ1234567М",
    }
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    for id, (layout, keys) in enumerate(layouts.items()):
        typed = code_of(till.sell(id, ENTRY, codes=True)).translate(str.maketrans(american, keys))
        expect(gate.ask("scan", code=typed, day="fri")["verdict"] == "admitted", f"with the layout {layout}, a true code is refused")


@mark.fixed("upgrade-4")
def test_a_gate_that_is_upgraded_after_a_transfer_crossed_a_refund_agrees_with_others():
    cluster = Cluster.for_old_apps()
    one, other = cluster.device("supervisor", "one"), cluster.device("supervisor", "other")
    upgraded, new = cluster.gate("upgraded", binary=OLD), cluster.gate("new")
    upgraded.binary = NEW
    if CONTROL:
        upgraded.close().open()

    def lists_at_rest():
        assert all(device.syncs() for device in (one, other, upgraded, new) * 2)
        return {str(gate.ask("read", prefixes=[{"prefix": "gate/fri/"}], digest=True)) for gate in (upgraded, new)}

    one.ask("watch_orders", day="fri")
    sale = one.sell(1, ENTRY)["sale"]
    sync(one, other)
    lists_at_rest()
    one.offline().ask("transfer", sale=sale, to={"name": "Bo"})
    other.ask("refund", sale=sale)
    sync(other, one.online())
    lists_at_rest()
    cluster.update()
    upgraded.update()
    expect(eventually(lambda: len(lists_at_rest()) == 1, 20), "two gates of this release differ at rest")


@mark.fixed("counter-3")
def test_a_partys_exit_counts_for_those_whose_entry_its_gate_missed():
    cluster = Cluster()
    till, lit, dark = cluster.device("till"), cluster.gate("lit"), cluster.gate("dark")
    party = till.sell(1, ENTRY | {"count": 4}, codes=True)
    tickets = [{"codes": [code]} for code in party["codes"]]
    sync(till, lit, dark)
    dark.offline()
    for gate, ticket in zip([lit if CONTROL else dark, lit, lit, lit], tickets, strict=True):
        assert gate.scan(ticket) == "admitted"
    time.sleep(1)
    dark.ask("scan", sale=party["sale"], count=4, exit=True)
    sync(dark.online(), lit)
    verdicts = [lit.scan(ticket) for ticket in tickets]
    expect(set(verdicts) == {"admitted"}, f"four guests who were scanned out are told {verdicts}")


@mark.fixed("counter-4")
def test_admitting_a_buyer_by_name_spares_the_ticket_that_she_transferred():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    sale = desk.sell(1, ENTRY | {"count": 2}, customer={"name": "Ada"})["sale"]
    transfer = desk.sync().ask("transfer", sale=sale, places=[2 if CONTROL else 1], to={"name": "Bo"}, codes=True)
    sync(desk, gate)
    assert gate.ask("scan", sale=sale, count=1)["verdict"] == "admitted"
    expect(gate.scan(transfer) == "admitted", "Bo, who has never been in, is refused")


@mark.fixed("counter-9")
def test_an_offline_gate_admits_the_codes_of_a_role_that_is_newer_than_its_last_sync():
    cluster = Cluster()
    gate = cluster.gate().offline()
    Path("roles.toml").write_text(SHIPPED_ROLES + SHIPPED_ROLES[:SHIPPED_ROLES.index("[role.cashier]")].replace("role.till", "role.kiosk"))
    cluster.must("cluster", "set-roles", "roles.toml")
    cluster.office().sync()
    ticket = cluster.device("till" if CONTROL else "kiosk").sell(1, ENTRY, codes=True)
    expect(gate.scan(ticket) == "admitted", "a genuine code is refused")


@mark.fixed("counter-10")
def test_the_longest_code_that_a_till_signs_admits():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.device("gate")
    days = [f"{number:02}".ljust(64, "d") for number in range(16 if CONTROL else 32)]
    sale = f"north/{days[0]}/{'s' * 64}/{'n' * 64}"
    ticket = till.attempt("sell", sale=sale, lines=[ENTRY | {"item": "p" * 128, "days": days}], codes=True)
    if result(ticket) == "confirmed":
        gate.ask("watch_gate", day=days[0])
        expect(gate.scan(ticket, days[0]) == "admitted", "a genuine code is refused")


@mark.fixed("K94")
def test_an_offline_gate_admits_a_genuine_code_of_a_day_that_it_first_watches_then():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    if CONTROL:
        gate.ask("watch_gate", day="sat")
    gate.answer(gate.offline().send("watch_gate", day="sat"), 3)
    answer = gate.attempt("scan", code=code_of(till.sell(1, ENTRY, day="sat", codes=True)), day="sat")
    expect(answer.get("verdict") == "admitted", f"the gate answers {answer}")


@mark.fixed("K94")
def test_a_gate_with_no_list_admits_nobody_twice_and_one_that_dropped_its_list_does_not_guess():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    friday, saturday = (till.sell(1, ENTRY, day=day, codes=True) for day in ("fri", "sat"))
    assert gate.scan(friday) == "admitted"
    gate.answer(gate.sync().offline().send("watch_gate", day="sat"), 1)

    def scan(id):
        return gate.attempt("scan", code=code_of(saturday), day="sat", scan=id).get("verdict")

    expect([scan(id) for id in "aab"] == ["admitted", "admitted", "duplicate"], "it does not go by its own scans")
    gate.ask("unwatch", prefix="gate/fri/")
    gate.answer(gate.send("watch_gate", day="fri"), 1)
    expect(gate.attempt("scan", code=code_of(friday), day="fri").get("verdict") != "admitted", "a used ticket gets in")
    gate.online().ask("watch_gate", day="sat")
    expect(scan("c") == "duplicate", "the list's arrival has undone an entry")


@mark.fixed("K18")
def test_a_second_gate_whose_clock_is_a_little_slow_reads_the_same_exit():
    cluster = Cluster()
    till, main, dark = cluster.device("till"), cluster.gate("main"), cluster.gate("dark")
    side = cluster.gate("side", under=shifted_clock("-2m"))
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, main, side, dark)
    dark.offline()
    for gate, is_exit in (main, False), (main, True), (side, True), (dark, False):
        time.sleep(0.1)  # Scans are ordered by their clocks.
        sync(main, side)
        assert gate.scan(ticket, exit=is_exit) in ("admitted", "left")
    sync(dark.online(), main)
    expect(main.scan(ticket) == "duplicate", "with the holder inside, a gate admits the ticket")


@mark.fixed("K34")
def test_a_guest_who_upgrades_inside_is_not_flagged_and_leaves_on_the_old_code():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    old = desk.sell(1, ENTRY, codes=True)
    assert gate.scan(old) == "admitted"
    sync(desk, gate)
    new = desk.ask("upgrade", sale=old["sale"], to=ENTRY | {"item": "vip"}, codes=True)
    sync(desk, gate)
    expect([gate.scan(old, exit=True), gate.scan(new)] == ["left", "admitted"], "the guest is locked out")
    expect(not any(scan["flagged"] for scan in gate.ask("ticket", sale=old["sale"])["ticket"]["scans"]), "an honest scan is flagged")
    expect(gate.scan(old) == "void", "the old code admits")


@mark.fixed("counter-3")
def test_a_whole_partys_exit_gives_a_latecomer_no_second_entry():
    cluster = Cluster()
    till, lit, dark, darker = cluster.device("till"), cluster.gate("lit"), cluster.gate("dark"), cluster.gate("darker")
    party = till.sell(1, ENTRY | {"count": 3}, codes=True)
    seen, unseen, late = ({"codes": [code]} for code in party["codes"])
    sync(till, lit, dark, darker)
    darker.offline()
    assert dark.offline().scan(seen) == lit.scan(unseen) == "admitted"
    time.sleep(0.1)
    dark.ask("scan", sale=party["sale"], exit=True)
    time.sleep(0.1)
    assert darker.scan(late) == "admitted"
    sync(dark.online(), darker.online(), lit)
    verdicts = [lit.scan(ticket) for ticket in (seen, unseen, late)]
    expect(verdicts == ["admitted", "admitted", "duplicate"], f"they are told {verdicts}")


@mark.fixed("design-7")
def test_a_desk_that_cannot_sign_for_an_item_does_not_void_its_code():
    roles = '[role.help]\nread = ["@home:"]\nwrite = ["@home:"]\nsell = ["@home:beer"]\nrefund = true\n'
    cluster = Cluster(roles=roles)
    till, desk, gate = cluster.device("till"), cluster.device("help"), cluster.gate().offline()
    sale = till.sell(1, ENTRY)["sale"]
    sync(till, desk)
    for op, more in ("codes", {}), ("transfer", {"to": {"name": "Bo"}, "codes": True}):
        answer = desk.attempt(op, sale=sale, **more)
        expect("error" in answer or "codes" in answer and gate.scan(answer) == "admitted", f"`{op}` leaves its guest with no good code")
