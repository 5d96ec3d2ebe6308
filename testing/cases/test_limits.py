"""What no system can prevent, and the safest behaviour that is left. The proofs: journal/decisions/what-cannot-be-prevented.md."""

import shutil
import time

from cases.rig import BEER, ENTRY, Cluster, eventually, expect, line, result, sync, until
from cases.rig.disks import files_with, noise
from cases.rig.processes import shifted_clock
from cases.test_nearby import meet, wait_for_hints


def copy_of(till):
    copy = shutil.copytree(till.close().folder, f"{till.name}-copy")
    till.open()
    return copy


def put_back(cluster, till, copy):
    """It is offline afterwards."""
    till.kill()
    shutil.rmtree(till.folder)
    shutil.copytree(copy, till.folder)
    cluster.network.allow(lambda caller, _: caller != till.name)
    assert till.open().offline().heard("ready", restored=True)
    cluster.network.split()


def test_an_erasure_takes_an_offline_note_that_is_dated_before_it_and_spares_one_that_is_dated_after():
    cluster = Cluster()
    eraser, right = cluster.device("supervisor", "eraser"), cluster.device("supervisor", "right")
    slow = cluster.device("supervisor", "slow", under=shifted_clock("-1h"))
    sale = eraser.sell(1, ENTRY, customer={"name": "Ada"})["sale"]
    sync(eraser, right, slow)
    for desk in right, slow:
        desk.offline()
    eraser.ask("erase", sale=sale)
    eraser.sync()
    time.sleep(1)  # The clocks order the two.
    for desk in right, slow:
        desk.ask("note", sale=sale, text=f"by the {desk.name} clock")
        desk.online().sync()
    expect(eventually(lambda: "by the slow clock" not in str(cluster.export()), 120, 1), "what may be an erased person's details stay")
    expect("by the right clock" in str(cluster.export()), "a later note is gone")
    expect(cluster.confirmed() == {sale}, "the sale is not whole")


def test_a_site_with_no_uplink_has_each_receipt_on_two_disks_and_sends_it_off_site_once_it_can():
    cluster, name = Cluster(is_proxied=True, south=[4, 5, 6], regions="aaabbb"), noise(24)
    till = cluster.device("till", home="south").sync()
    cluster.split({1, 2, 3}, {4, 5, 6, "till"})
    till.sell(1, BEER, customer={"name": name})
    assert till.delivers()

    def copies(*numbers):
        return sum(bool(files_with(name, cluster.servers[number].data)) for number in numbers)

    expect(copies(4, 5, 6) >= 2, "a sale with a receipt is on one disk")
    cluster.heal()
    expect(eventually(lambda: copies(1, 2, 3), 60), "the sale never left its site")


def test_an_unlimited_line_of_an_item_that_was_stocked_while_its_till_was_offline_is_kept_and_raises_an_alarm():
    cluster = Cluster()
    till = cluster.device("till").offline()
    cluster.office(cap=2)
    sale = till.sell(1, line("cap", count=3, unlimited=True))["sale"]
    till.online().sync()
    expect(cluster.confirmed() == {sale}, "a confirmed sale is revoked")
    expect(cluster.alarm_names("ticket_without_stock"), "nobody is told of the oversale")
    expect("error" in till.offer(2, line("cap", unlimited=True)), "the till goes on although it has heard")


def test_a_retry_that_a_restored_till_sells_again_offline_is_in_the_books_beside_its_first_try():
    cluster = Cluster(is_proxied=True)
    till = cluster.device("supervisor")
    copy = copy_of(till)
    first = till.sell(1, BEER)["sale"]
    till.sync()
    put_back(cluster, till, copy)
    second = till.sell(1, BEER)["sale"]
    till.online().sync()
    expect(result(till.offer(1, BEER)) == "conflict", "a retry sells a third time")
    till.sync()
    expect(first != second and cluster.confirmed() == {first, second}, "the books hide one of the two charges")


def test_a_refund_that_a_restored_till_pays_again_offline_is_in_the_ledger_and_raises_an_alarm():
    cluster = Cluster(is_proxied=True)
    till = cluster.device("supervisor")
    till.ask("watch_orders", day="fri")
    sale = till.sell(1, BEER)["sale"]
    copy = copy_of(till.sync())
    till.ask("refund", sale=sale)
    till.sync()
    put_back(cluster, till, copy)
    till.ask("refund", sale=sale)
    till.online().sync()
    [account] = cluster.export("ledger")
    expect(sorted(payment["amount"] for payment in account["ledger"]["payments"]) == [-500, -500, 500], "the ledger is not the cash")
    expect(cluster.alarm_names("ended_twice"), "nobody is told of the second refund")


def test_a_retry_whose_first_try_went_with_the_disk_is_one_whole_sale_and_the_till_says_that_it_was_restored():
    cluster = Cluster(is_proxied=True)
    till = cluster.device("supervisor")
    copy = copy_of(till)
    till.offline().sell(1, BEER)
    put_back(cluster, till, copy)
    sale = till.online().sell(1, BEER)["sale"]
    till.sync()
    expect(cluster.confirmed() == {sale}, "the retry is not the one sale in the books")


def test_a_ticket_that_only_a_revoked_gate_saw_admits_once_more_and_no_further():
    cluster = Cluster(is_proxied=True)
    till, stolen, other = cluster.device("till"), *(cluster.gate(name, options=cluster.nearby) for name in ("stolen", "other"))
    used, *probes = (till.sell(id, ENTRY, codes=True) for id in range(60))
    sync(till, stolen, other)
    meet(stolen, other)
    cluster.network.allow(lambda caller, server: caller != "stolen" or server not in cluster.servers)
    assert stolen.scan(used) == "admitted"
    wait_for_hints(stolen, other, probes)
    stolen.kill()
    expect(other.scan(used) == "duplicate", "the hint does not count before the revocation")
    cluster.must("cluster", "revoke", stolen.id)
    other.sync()
    expect(eventually(lambda: other.scan(used) == "admitted", 60, 1), "a thief's hint locks a guest out for good")
    expect(other.scan(used) == "duplicate", "the ticket admits without end")


def test_an_exit_that_may_be_a_second_reading_lets_nobody_in_until_the_guest_is_scanned_out():
    cluster = Cluster()
    till, main, dark = cluster.device("till"), cluster.gate("main"), cluster.gate("dark")
    side = cluster.gate("side", under=shifted_clock("-10m"))
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, main, side, dark)
    dark.offline()
    for gate, is_exit in (main, False), (main, True), (dark, False), (side, True):
        time.sleep(0.1)  # Scans are ordered by their clocks.
        sync(main, side)
        assert gate.scan(ticket, exit=is_exit) == ("left" if is_exit else "admitted")
    sync(dark.online(), side, main)
    expect(main.scan(ticket) == "duplicate", "a second person may have got in")
    expect([main.scan(ticket, exit=True), main.scan(ticket)] == ["left", "admitted"], "staff cannot let the guest in")


def test_an_offline_entry_that_is_dated_after_a_transfer_is_kept_and_flagged():
    cluster = Cluster()
    desk, right, fast = cluster.device("supervisor"), cluster.gate("right"), cluster.gate("fast", under=shifted_clock("+10m"))
    tickets = {gate: desk.sell(gate.name, ENTRY, codes=True) for gate in (right, fast)}
    sync(desk, right, fast)
    for gate, ticket in tickets.items():
        assert gate.offline().scan(ticket) == "admitted"
    time.sleep(1)  # The clocks order the two.
    for ticket in tickets.values():
        desk.ask("transfer", sale=ticket["sale"], to={"name": "Bo"})
    sync(desk, right.online(), fast.online())
    flags = [[scan["flagged"] for scan in gate.ask("ticket", sale=ticket["sale"])["ticket"]["scans"]] for gate, ticket in tickets.items()]
    expect(flags == [[False], [True]], f"the entries are not judged by their clocks: {flags}")


def test_the_code_of_a_place_that_came_in_by_name_is_a_duplicate_and_the_companion_gets_in_by_name():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    party = till.sell(1, ENTRY | {"count": 2}, codes=True)
    sync(till, gate)

    def by_name():
        return gate.ask("scan", sale=party["sale"], count=1)["verdict"]

    verdicts = [by_name(), gate.scan(party), by_name(), by_name()]
    expect(verdicts == ["admitted", "duplicate", "admitted", "duplicate"], f"other than two people get in: {verdicts}")


def test_a_blind_write_is_kept_beside_one_from_a_fast_clock_which_any_write_that_has_seen_it_replaces():
    cluster = Cluster()
    office, van = cluster.office(), cluster.device("member", "van")
    fast = cluster.device("member", "fast", under=shifted_clock("+30d"))
    for device, state in (fast, "open"), (van, "done"):
        device.put("job/1", state)
        sync(device, van, office)
    [row] = office.ask("fetch", keys=["job/1"])["rows"]
    expect((row["value"], row["others"]) == ("open", ["done"]), f"the blind write is lost: {row}")
    van.ask("watch", prefix="job/")
    van.sync().put("job/1", "done")
    sync(van, office)
    [row] = office.ask("fetch", keys=["job/1"])["rows"]
    expect(row["value"] == "done" and not row.get("others"), f"the fast clock wins for good: {row}")


def test_the_alarm_for_a_ticket_whose_sale_has_not_arrived_ends_when_its_till_syncs():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    assert gate.scan(till.offline().sell(1, ENTRY, codes=True)) == "admitted"
    gate.sync()
    until(lambda: cluster.alarm_names("ticket_without_sale"))
    till.online().sync()
    expect(eventually(lambda: not cluster.alarms(), 120, 1), "the alarm outlasts its cause")


def test_a_counted_line_that_nothing_calls_a_pass_is_sold_as_goods_and_says_so() -> None:
    """A T-shirt's line is the same. The buyer of a pass gets a code by an upgrade, and the item's listing mends all later sales."""
    cluster = Cluster()
    office, desk, gate = cluster.office(entry=10), cluster.device("supervisor"), cluster.gate()
    receipt = desk.sell(1, line("entry"), codes=True)
    expect(not receipt["codes"] and [it["admits"] for it in receipt["lines"]] == [False], f"the receipt hides it: {receipt}")
    upgrade = desk.ask("upgrade", sale=receipt["sale"], to=line("entry", admits=True), codes=True, wait_ms=30_000)
    expect(upgrade["total"] == 0 and gate.scan(upgrade) == "admitted", "the buyer cannot be given a code")
    office.ask("set_item", item="entry", admits=True)
    sync(office, desk)
    expect(gate.scan(desk.sell(2, line("entry"), codes=True)) == "admitted", "the listing does not make it a pass")
