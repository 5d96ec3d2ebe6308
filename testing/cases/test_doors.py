"""What the fixes of gates and of erasing do to transfers, parties, clocks, restores and earlier releases."""

import re
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, NEW, OLD, V34, V35, Cluster, code_of, eventually, expect, line, run, sync, until
from cases.rig.disks import files_with, flip
from cases.rig.processes import shifted_clock

ADA = "ada.lovelace@example.com"
BO = {"name": "Bo"}


def restore_and_accept(cluster, backup, *devices):
    cluster.restore(backup)
    cluster.must("cluster", "recovery", "--accept-losing-edits")
    sync(*devices)


def watch_afresh(gate):
    gate.ask("unwatch", prefix="gate/fri/")
    gate.answer(gate.send("watch_gate", day="fri"), 1)


@mark.fixed("doors-1")
@mark.parametrize("op", ["refund", "upgrade"])
def test_the_ledger_is_whole_once_a_desk_of_0_1_0_has_ended_a_transferred_ticket(op):
    cluster = Cluster.for_old_apps()
    office, desk = cluster.office(), cluster.device("supervisor")
    old = cluster.device("supervisor", "old", binary=V34 if CONTROL else OLD)
    sale = desk.sell(1, ENTRY)["sale"]
    desk.sync().ask("transfer", sale=sale, to=BO)
    assert desk.sync() and old.syncs()
    assert "total" in old.ask(op, sale=sale, **({"to": ENTRY | {"price": 9000}} if op == "upgrade" else {}))
    assert old.syncs()
    old.close()
    cluster.update()
    ledger = office.sync().books()[sale]["ledger"]
    expect("broken" not in ledger, f"nothing was lost, and the ledger has {ledger}")


@mark.fixed("doors-2")
@mark.parametrize("wrong", ["desk", "gate"])
def test_a_ticket_that_is_transferred_from_inside_admits_nobody_else_whatever_the_clocks(wrong):
    cluster = Cluster()
    clocks = {} if CONTROL else {wrong: shifted_clock("-2m" if wrong == "desk" else "+2m")}
    desk, gate = cluster.device("supervisor", under=clocks.get("desk", ())), cluster.gate(under=clocks.get("gate", ()))
    old = desk.sell(1, ENTRY, codes=True)
    sync(desk, gate)
    assert gate.scan(old) == "admitted"
    sync(gate, desk)
    assert desk.ask("order", sale=old["sale"], admitted=True)
    new = desk.ask("transfer", sale=old["sale"], to=BO, codes=True)
    sync(desk, gate)
    verdict = gate.scan(new)
    expect(verdict == "duplicate", f"the gate that let the first holder in says {verdict}, and the alarms are {cluster.alarms()}")


@mark.fixed("doors-3")
def test_a_new_holder_is_admitted_by_name_once_the_buyer_has_used_her_own_ticket():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    sale = desk.sell(1, ENTRY | {"count": 2})["sale"]
    if not CONTROL:
        desk.sync().ask("transfer", sale=sale, places=[2], to=BO)
    sync(desk, gate)
    verdicts = [gate.ask("scan", sale=sale, count=1)["verdict"] for _ in range(2)]
    gate.sync()
    expect(verdicts == ["admitted"] * 2, f"two guests with two tickets are told {verdicts}, and the alarms are {cluster.alarms()}")


@mark.fixed("doors-4")
def test_an_exit_by_name_ends_the_stay_of_a_ticket_that_was_transferred_meanwhile():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    sale = desk.sell(1, ENTRY | {"count": 2})["sale"]
    sync(desk, gate)
    assert gate.ask("scan", sale=sale, count=1)["verdict"] == "admitted"
    new = desk.ask("transfer", sale=sale, places=[2 if CONTROL else 1], to=BO, codes=True)
    sync(desk, gate)
    left = gate.ask("scan", sale=sale, count=1, exit=True)
    expect(gate.scan(new) == "admitted", f"nobody is inside, and Bo is refused. The exit was {left}")


@mark.fixed("doors-5")
@mark.parametrize("way_in", ["name", "old gate"])
def test_a_void_code_does_not_end_the_new_holders_stay(way_in):
    cluster = Cluster.for_old_apps() if way_in == "old gate" else Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    entrance = cluster.gate("entrance", binary=V34 if way_in == "old gate" and not CONTROL else NEW)
    old = desk.sell(1, ENTRY, codes=True)
    new = desk.sync().ask("transfer", sale=old["sale"], to=BO, codes=True)
    sync(desk, entrance)
    shown = {"sale": old["sale"]} if way_in == "name" and not CONTROL else {"code": code_of(new)}
    assert entrance.ask("scan", day="fri", **shown)["verdict"] == "admitted"
    entrance.sync().close()
    cluster.update()
    gate.sync()
    verdicts = [gate.scan(old, exit=True), gate.scan(new)]
    expect(verdicts == ["void", "duplicate"], f"with Bo inside, the old code's exit and a copy of the new code are {verdicts}")


@mark.fixed("doors-6")
@mark.parametrize("known", ["refund", "entry", "own entry", "archive"])
def test_a_gate_that_has_had_its_list_does_not_guess(known):
    cluster = Cluster.for_old_apps() if known == "own entry" else Cluster()
    desk, other = cluster.device("supervisor"), cluster.gate("other")
    gate = cluster.gate(binary=V34 if known == "own entry" else NEW)
    ticket = desk.sell(1, ENTRY, codes=True)
    sync(desk, other, gate)
    if known in ("refund", "archive"):
        desk.ask("refund", sale=ticket["sale"])
    else:
        assert (other if known == "entry" else gate).scan(ticket) == "admitted"
    sync(desk, other, gate)
    if known == "archive":
        cluster.must("archive", "fri.archive", *FRIDAY)
    if known == "own entry":
        cluster.update()
    gate.update().sync().offline()
    if not CONTROL:
        watch_afresh(gate)
    answer = gate.attempt("scan", code=code_of(ticket), day="fri")
    expect(answer.get("verdict") != "admitted", f"the gate had shown the {known}, and admits")


@mark.fixed("doors-6")
def test_a_salvaged_gate_that_had_shown_a_refund_does_not_guess():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    ticket = desk.sell(1, ENTRY, codes=True)
    desk.sync().ask("refund", sale=ticket["sale"])
    sync(desk, gate)
    gate.kill()
    cluster.kill()
    if not CONTROL:
        flip(gate.folder / "device.journal-0", 100)
        assert "damaged-1" in run(NEW, "salvage", "--data", gate.folder, "--wait", 1).said
    gate.answer(gate.open().offline().send("watch_gate", day="fri"), 1)
    expect(gate.attempt("scan", code=code_of(ticket), day="fri").get("verdict") != "admitted", "a refunded ticket gets in")


@mark.fixed("doors-7")
def test_a_gate_forgets_at_go_back_what_it_remembered_from_a_plain_restore():
    cluster = Cluster.at_format_35()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    ticket = desk.sell(1, ENTRY, codes=True)
    sync(desk, gate)
    backup = cluster.backup()
    desk.ask("refund", sale=ticket["sale"])
    sync(desk, gate)
    desk.close()
    if not CONTROL:
        restore_and_accept(cluster, backup, gate)
    cluster.go_back(backup)
    expect(gate.sync().scan(ticket) == "admitted", "the gate goes by a refund that was undone")


@mark.fixed("doors-8")
def test_a_lost_transfer_that_is_made_again_admits():
    cluster = Cluster()
    first, second, gate = cluster.device("supervisor", "first"), cluster.device("supervisor", "second"), cluster.gate()
    stamps = {desk: desk.sell(desk.name, BEER)["sale"].split("~")[1] for desk in (first, second)}
    first, second = sorted(stamps, key=stamps.get)  # Of two transfers, the lesser id wins.
    sales = [first.sell(id, ENTRY)["sale"] for id in range(2)]
    sync(first, second, gate)
    backup = cluster.backup()
    for sale in [] if CONTROL else sales:
        first.ask("transfer", sale=sale, to=BO)
    sync(first, gate)
    first.close()
    restore_and_accept(cluster, backup, second, gate)
    until(lambda: second.close().open().sync().sell(next(cluster.serial) + 100, BEER)["sale"].split("~")[1] > stamps[first])
    tickets = [second.ask("transfer", sale=sale, to=BO, codes=True) for sale in sales]
    sync(second, gate)
    verdicts = [gate.scan(ticket) for ticket in tickets]
    expect(set(verdicts) == {"admitted"}, f"codes that the list has as valid are {verdicts}")


@mark.fixed("doors-9")
def test_an_erasure_spares_what_a_desk_of_format_34_writes_later():
    write_after_an_erasure("old desk")


@mark.fixed("doors-9-clock")
@mark.parametrize("fault", ["fast eraser", "slow desk"])
def test_an_erasure_spares_what_is_written_later_whatever_the_clocks_say(fault):
    write_after_an_erasure(fault)


@mark.fixed("doors-9-clock")
def test_a_second_erasure_binds_a_late_note_that_followed_a_fast_one():
    cluster = Cluster()
    eraser, desk = cluster.device("supervisor", "eraser", under=shifted_clock("+1h")), cluster.device("supervisor")
    sale = desk.sell(1, ENTRY, customer={"email": ADA})["sale"]
    sync(desk, eraser)
    eraser.ask("erase", sale=sale)
    sync(eraser, desk)
    assert ADA not in str(desk.order(sale))
    desk.offline().ask("note", sale=sale, text="ring Ada")
    cluster.must("erase", sale)
    desk.online().sync()
    expect(eventually(lambda: "ring Ada" not in str(cluster.export()), 15, 2), "the note outlives the second erasure")


def write_after_an_erasure(fault):
    cluster = Cluster.for_old_apps() if fault == "old desk" else Cluster()
    eraser = cluster.device("supervisor", "eraser", under=shifted_clock("+1h") if fault == "fast eraser" and not CONTROL else ())
    clock = shifted_clock("-1h") if fault == "slow desk" and not CONTROL else ()
    desk = cluster.device("supervisor", binary=V34 if fault == "old desk" and not CONTROL else NEW, under=clock)
    sale = desk.sell(1, ENTRY, customer={"email": ADA})["sale"]
    sync(desk, eraser)
    eraser.ask("erase", sale=sale)
    sync(eraser, desk)
    assert ADA not in str(desk.order(sale))
    desk.ask("transfer", sale=sale, to={"name": "Babbage"})
    desk.ask("note", sale=sale, text="needs a ramp")
    desk.sync()
    if fault == "old desk":
        cluster.update()
    time.sleep(5)  # Hosts go round once a second.
    orders = str(cluster.export())
    expect("Babbage" in orders and "needs a ramp" in orders, f"received edits are gone: {orders}")


@mark.fixed("doors-10")
@mark.parametrize(("end", "how"), [("confirmed", "plain"), ("confirmed", "back"), ("abandoned", "back")])
def test_a_restore_brings_back_no_erased_buyer_whose_sale_was_pending_in_the_backup(end, how):
    cluster = Cluster.at_format_35(south=[4, 5, 6])
    office, till = cluster.office("south", shirt=5), cluster.device("member", "till")
    cluster.kill(4, 5, 6)
    sale = till.offline().pend(1, line("shirt", scope="south", admits=False), customer={"email": ADA})
    till.online()
    assert eventually(lambda: ADA in str(office.order(sale)), 30)
    till.offline()
    cluster.start(4, 5, 6)
    cluster.wait_until_well()
    backup = cluster.backup()
    if end == "confirmed":
        till.online().settlement(sale)
        till.sync()
    else:
        office.ask("abandon", sale=sale)
    till.kill()
    office.sync()
    if CONTROL:
        backup = cluster.backup()
    cluster.must("erase", sale)
    if how == "plain":
        restore_and_accept(cluster, backup, office)
    else:
        cluster.go_back(backup)
    expect(eventually(lambda: ADA not in str(cluster.export()), 10, 1), f"she is back: {cluster.export()}")


@mark.fixed("doors-11")
def test_an_erasure_that_succeeds_without_a_deleted_archive_clears_the_till():
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER, customer={"email": ADA})
    till.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    erase = ("erase", "--matching", f"email={ADA}")
    id = re.search(r"\(id (.*?)\)", cluster.command(*erase).said)[1]
    if cluster.command(*erase, *(["--archive", "fri.archive"] if CONTROL else ["--deleted-archive", id])).worked:
        expect(eventually(lambda: till.sync() and not files_with(ADA, till.folder), 30, 1), "the till still has the buyer")


@mark.fixed("doors-12")
@mark.parametrize("op", ["upgrade", "transfer"])
def test_a_transfer_does_not_undo_an_earlier_exit(op):
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    first = desk.sell(1, ENTRY, codes=True)
    assert gate.scan(first) == "admitted"
    sync(gate, desk)
    to = ENTRY | {"item": "vip"} if op == "upgrade" else BO
    second = first if CONTROL else desk.ask(op, sale=first["sale"], to=to, codes=True)
    sync(desk, gate)
    assert gate.scan(second, exit=True) == "left"
    sync(gate, desk)
    third = desk.ask("transfer", sale=first["sale"], to={"name": "Cy"}, codes=True)
    sync(desk, gate)
    expect(gate.scan(third) == "admitted", "nobody is inside, and Cy is refused")


@mark.fixed("doors-13")
def test_azerty_codes_that_the_last_release_read_still_admit():
    cluster = Cluster.for_old_apps() if CONTROL else Cluster()
    till, gate = cluster.device("till"), cluster.gate(binary=V34 if CONTROL else NEW)
    # With true digits, as from a keypad. And from a scanner that sends small letters.
    for id, keys in enumerate(["QBCDEFGHIJKL?NOPARSTUVZXYW1234567M", "qbcdefghijkl,noparstuvzxyw&é\"'(-èM"]):
        typed = code_of(till.sell(id, ENTRY, codes=True)).translate(str.maketrans("ABCDEFGHIJKLMNOPQRSTUVWXYZ1234567:", keys))
        expect(gate.ask("scan", code=typed, day="fri")["verdict"] == "admitted", f"typed as {keys}, a true code is refused")


@mark.fixed("doors-14")
def test_a_gate_that_is_updated_during_a_recovery_remembers():
    cluster = Cluster(binary=V35)
    desk, gate = cluster.device("supervisor"), cluster.gate(binary=V34)
    ticket = desk.sell(1, ENTRY, codes=True)
    sync(desk, gate)
    backup = cluster.backup()
    desk.ask("refund", sale=ticket["sale"])
    sync(desk, gate)
    desk.close()
    gate.binary = NEW
    if CONTROL:
        gate.close().open()
    cluster.restore(backup)
    until(lambda: CONTROL or "old_library" in cluster.command("cluster", "recovery", "--json").said, 1)
    cluster.update()
    assert gate.close().open().scan(ticket) == "void"
    cluster.must("cluster", "recovery", "--accept-losing-edits")
    expect(gate.sync().scan(ticket) == "void", "the gate admits a code that it has just called void")


@mark.fixed("doors-15")
def test_a_partys_exit_at_a_slow_gate_gives_a_latecomer_no_second_entry():
    cluster = Cluster()
    till, lit, dark = cluster.device("till"), cluster.gate("lit"), cluster.gate("dark")
    way_out = cluster.gate("way-out", under=() if CONTROL else shifted_clock("-2m"))
    party = till.sell(1, ENTRY | {"count": 2}, codes=True)
    early, late = ({"codes": [code]} for code in party["codes"])
    sync(till, lit, dark)
    dark.offline()
    assert lit.scan(early) == "admitted"
    sync(lit, way_out)
    way_out.ask("scan", sale=party["sale"], exit=True)
    time.sleep(0.1)
    assert dark.scan(late) == "admitted"
    sync(way_out, dark.online(), lit)
    expect(lit.scan(late) == "duplicate", "with the latecomer inside, a gate that has every scan admits his code")


@mark.fixed("doors-16")
def test_no_hint_brings_back_a_refund_that_go_back_undid():
    scan_after_an_undone_refund("always")


@mark.fixed("doors-16")
def test_a_desk_that_turns_nearby_on_later_tells_of_no_undone_refund():
    scan_after_an_undone_refund("the restore")


def scan_after_an_undone_refund(nearby_since):
    cluster = Cluster.at_format_35()
    nearby = [] if CONTROL else cluster.nearby
    # Only an earlier release retracts a hint.
    desk = cluster.device("supervisor", options=nearby, binary=V35) if nearby_since == "always" else cluster.device("supervisor")
    gate = cluster.gate(options=nearby)
    ticket = desk.sell(1, ENTRY, codes=True)
    sync(desk, gate)
    backup = cluster.backup()
    desk.ask("refund", sale=ticket["sale"])
    sync(desk, gate)
    desk.close().options = nearby
    (cluster.go_back_at_format_35 if desk.binary == V35 else cluster.go_back)(backup)
    sync(gate.sync(), desk.open())
    until(lambda: CONTROL or gate.status("neighbours"))
    time.sleep(3)  # Hints travel.
    expect(gate.scan(ticket) == "admitted", "a valid ticket is void by a hint")


@mark.fixed("doors-17")
def test_whoever_came_in_on_the_loser_of_two_transfers_is_inside():
    cluster = Cluster()
    desks, gate = [cluster.device("supervisor", name) for name in ("one", "other")], cluster.gate()
    dark, lit = sorted(desks, key=lambda desk: desk.sell(desk.name, BEER)["sale"].split("~")[1], reverse=CONTROL)  # The lesser id wins.
    dark.ask("watch_orders", day="fri")
    sale = lit.sell(1, ENTRY)["sale"]
    sync(lit, dark)
    late, early = (desk.ask("transfer", sale=sale, to=BO, codes=True) for desk in (dark.offline(), lit))
    sync(lit, gate)
    assert gate.scan(early) == "admitted"
    sync(dark.online(), gate)
    expect(gate.scan(late) != "admitted", "one online gate lets two people in on one place")


@mark.fixed("doors-19")
def test_a_former_holders_exit_hides_no_second_scan_from_the_alarms():
    cluster = Cluster()
    desk, lit, dark, darker = cluster.device("supervisor"), cluster.gate("lit"), cluster.gate("dark"), cluster.gate("darker")
    old = desk.sell(1, ENTRY, codes=True)
    sync(desk, dark, darker)
    dark.offline()
    darker.offline()
    new = desk.ask("transfer", sale=old["sale"], to=BO, codes=True)
    sync(desk, lit)
    assert lit.scan(new) == "admitted"
    time.sleep(0.1)
    assert CONTROL or dark.scan(old, exit=True) == "left"
    time.sleep(0.1)
    assert darker.scan(new) == "admitted"
    sync(dark.online(), darker.online(), lit)
    repeats = lit.ask("ticket", sale=old["sale"])["ticket"]["scans"][-1]["repeats"]
    expect(not repeats or cluster.alarm_names("second_scan"), "a scan repeats, and no alarm says so")
