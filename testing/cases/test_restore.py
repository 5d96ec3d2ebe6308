"""What a cluster loses, repeats or shows out of order after it is restored from a backup."""

import contextlib
import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, OLD, Cluster, Device, Refused, eventually, expect, line, result, run, seat, sync, until

ARENA = ["14A", "14B", "14C", "14D"]


def restore(cluster, backup):
    """The control only restarts the cluster."""
    if CONTROL:
        cluster.restart()
    else:
        cluster.restore(backup)


def sell_three_seats(till):
    sales = {till.sell(label, seat(label))["sale"] for label in ARENA[:3]}
    assert till.syncs()
    return sales


def payments(books, sale):
    return sorted(payment["amount"] for payment in (books.get(sale, {}).get("ledger") or {}).get("payments", []))


@mark.fixed("K1")
def test_a_received_sale_outlives_restores_of_both_cluster_and_till():
    """If it cannot come back, its last reader must keep it, and a lasting alarm must name the loss."""
    cluster = Cluster()
    office, till, reader = cluster.office(arena=ARENA), cluster.device("till", "till-7"), cluster.device("inspector")
    reader.ask("watch_audit", day="fri", stall="main")
    shutil.copytree(till.sync().close().folder, "copy")
    backup = cluster.backup()
    sale = till.open().sell(1, seat("14C"))["sale"]
    till.sync().close()
    until(lambda: reader.ask("audit", day="fri", stall="main")["sales"])
    cluster.restore(backup)
    if not CONTROL:
        shutil.rmtree(till.folder)
        shutil.copytree("copy", till.folder)
    for device in (till.open(), reader, office):
        device.syncs(60)
    if eventually(lambda: sale in office.books(), 25):
        return
    expect(reader.ask("audit", day="fri", stall="main")["sales"], "the sale is gone, even from the device that had shown it")
    expect(cluster.alarm_names(till.name, sale), "no alarm names the lost sale")
    for number in cluster.servers:
        cluster.empty_disk(number)
        cluster.wait_until_well()
        expect(cluster.alarm_names(till.name, sale), f"the alarm went with the disk of server {number}")


@mark.fixed("K3")
def test_a_moved_till_brings_its_sales_back():
    cluster = Cluster(south=[1, 2, 3])
    office, till = cluster.office(arena=ARENA), cluster.device("till")
    backup = cluster.backup()
    sales = sell_three_seats(till)
    till.close()
    if not CONTROL:
        print(run(NEW, "move", "--data", till.folder, "--token", cluster.token("moved", "till", "south")))
    till.open().sync()
    cluster.restore(backup)
    sync(till, office)
    expect(eventually(lambda: sales <= cluster.confirmed(), 25, 1), "received sales are lost, although their till has synced")


@mark.fixed("K4")
def test_a_till_of_the_old_release_brings_its_sales_back():
    cluster = Cluster.for_old_apps()
    cluster.office(arena=ARENA)
    till = cluster.device("till", binary=OLD)
    backup = cluster.backup()
    sales = sell_three_seats(till)
    restore(cluster, backup)
    till.update()
    cluster.accept_losses()
    assert till.syncs()
    expect(eventually(lambda: sales <= cluster.confirmed(), 25, 1), "received sales are lost, although their till has synced")


@mark.fixed("K5")
def test_an_item_comes_back_with_the_device_that_created_it():
    """If it cannot, an alarm must name it, and no answer may deny it."""
    cluster = Cluster()
    office = cluster.office()
    backup = cluster.backup()
    office.create("camping", 100)
    restore(cluster, backup)
    office.syncs(60)
    if not eventually(lambda: office.attempt("stock", item="camping").get("items"), 25):
        answer = office.attempt("stock", item="camping")
        expect(answer.get("error", {}).get("code") not in (None, "unknown_item", "not_found"), f"the item is gone: {answer}")
        expect(cluster.alarm_names("camping"), "no alarm names the lost item")


@mark.fixed("restore-6")
def test_going_back_keeps_earlier_sales_that_only_their_till_has():
    cluster = Cluster.at_format_35()
    cluster.office(arena=ARENA)
    till = cluster.device("till")
    thursday = cluster.backup()
    sales = sell_three_seats(till)
    till.sync().close()
    cluster.restore_at_format_35(thursday)
    try:
        (cluster.restore if CONTROL else cluster.go_back)(cluster.backup())
    except Refused:
        cluster.restart()
    till.open().sync()
    expect(eventually(lambda: sales <= cluster.confirmed(), 10, 1), "the till gave up sales from before the backup")


@mark.fixed("restore-5")
def test_going_back_hides_no_gap_from_a_later_restore():
    """The sales must come back, or the cluster must name their till and wait for the operator."""
    cluster = Cluster.at_format_35()
    cluster.office(arena=ARENA)
    till = cluster.device("till", "till-7")
    thursday = cluster.backup()
    sales = sell_three_seats(till)
    till.sync()
    (cluster.restore if CONTROL else cluster.go_back)(cluster.backup())
    till.sync()
    assert cluster.confirmed() == sales
    cluster.restore(thursday)
    assert till.delivers()
    if till.syncs(60) or not cluster.alarm_names(till.name):
        expect(eventually(lambda: sales <= cluster.confirmed(), 10, 1), "received sales are gone, and nobody was asked to accept that")


@mark.fixed("restore-2")
def test_an_item_that_is_imported_again_counts_the_sales_that_came_back():
    cluster = Cluster()
    till = cluster.device("till")
    backup = cluster.backup()
    catalog = f"scope,item,stock,seats,price,admits\nnorth,camping,{',P1-P10' if CONTROL else '10,'},45.00,yes\n"
    cluster.load(catalog).must()
    till.sync()
    for id in range(7):
        till.sell(id, {"item": "camping"})
    till.sync()
    cluster.restore(backup)
    cluster.accept_losses()
    till.sync()
    until(lambda: len(cluster.confirmed()) == 7)
    cluster.load(catalog)
    time.sleep(3)
    till.sync()
    for id in range(7, 19):
        till.offer(id, {"item": "camping"})
    till.sync()
    sold = len(cluster.confirmed())
    expect(sold <= 10, f"{sold} of 10 are sold")


@mark.fixed("record-1")
def test_a_restock_that_is_repeated_counts_the_sales_that_came_back():
    cluster = Cluster()
    office, till = cluster.office(camping=10), cluster.device("till")
    backup = cluster.backup()
    restock = {"items": [{"item": "camping", "count": 10}], "key": "delivery-1"}
    office.ask("add_stock", **restock)
    sync(office, till)
    for id in range(15):
        till.sell(id, line("camping", admits=True))
    till.ask("hand_back")
    till.sync()
    restore(cluster, backup)
    cluster.accept_losses()
    sync(till, office)
    until(lambda: len(cluster.confirmed()) == 15)
    time.sleep(2)
    office.attempt("add_stock", **restock)
    time.sleep(2)
    for id in range(15, 27):
        till.offer(id, line("camping", admits=True))
    till.sync()
    sold = len(cluster.confirmed())
    expect(sold <= 20, f"{sold} of 20 are sold")


@mark.fixed("K30")
def test_a_counted_item_that_is_made_again_with_seats_counts_its_sales():
    cluster = Cluster()
    office, till = cluster.office(), cluster.device("till")
    backup = cluster.backup()
    office.create("box", ["A1", "A2"] if CONTROL else 2)
    till.sell("first", line("box", admits=True))
    till.sync()
    cluster.restore(backup)
    cluster.accept_losses()
    sync(till, office)
    office.attempt("create_items", items=[{"item": "box", "seats": [["A1", "A2"]]}])
    time.sleep(2)
    for id in range(3):
        till.offer(id, line("box"))
    till.sync()
    sold = len(cluster.confirmed())
    expect(sold <= 2, f"{sold} of 2 are sold")


@mark.fixed("restore-9")
def test_release_frozen_spares_delivered_sales_whose_seam_has_no_leader():
    cluster = Cluster(south=[2, 3, 4])
    office, south, north = cluster.office("tour", camping=1000), cluster.device("till", "south", "south"), cluster.device("till")
    sync(office, south, north)
    backup = cluster.backup()
    for id in range(5):
        south.sell(id, line("camping", scope="tour", count=10))
    south.sync()
    cluster.restore(backup, without=None if CONTROL else 4)
    assert south.delivers(180)
    if all(device.syncs(60) for device in (south, north, office)):  # A cluster may also wait for the missing server.
        until(lambda: len(office.attempt("audit", site="south", day="fri", detached=True).get("sales", [])) == 5)
        until(lambda: {"tour", "north"} <= cluster.leaders().keys())
        time.sleep(10)
    cluster.command("release-frozen", "--accept-selling-twice")
    answers = [north.offer(id, line("camping", scope="tour", count=50), wait_ms=2000) for id in range(30)]
    sold = 50 + 50 * [result(answer) for answer in answers].count("confirmed")
    expect(sold <= 1000, f"{sold} of 1000 are sold")


@mark.fixed("K28")
def test_servers_that_know_their_disks_went_back_sell_no_seat_again():
    cluster = Cluster()
    cluster.office(arena=ARENA)
    till, gate = cluster.device("till"), cluster.gate()
    sync(till, gate)
    cluster.kill()
    for server in cluster.servers.values():
        shutil.copytree(server.data, f"{server.data}.old")
    cluster.restart()
    till.sync().sell(1, seat("14C"))
    sync(till, gate)
    till.close()
    cluster.kill()
    for server in [] if CONTROL else cluster.servers.values():
        shutil.rmtree(server.data)
        shutil.move(f"{server.data}.old", server.data)
    cluster.restart()
    gate.syncs(40)
    time.sleep(5)
    other = Device("other").open("--token", cluster.token("other", "till"))
    assert other.delivers()
    expect(not eventually(lambda: result(other.offer(2, seat("14C"))) == "confirmed", 5, 1), "14C is sold twice")


@mark.fixed("record-2")
def test_a_gate_remembers_the_refunds_and_entries_that_it_had_shown():
    cluster = Cluster()
    cluster.office(arena=ARENA)
    till, desk, east, west = cluster.device("till"), cluster.device("supervisor"), cluster.gate("east"), cluster.gate("west")
    refunded, used = (till.sell(label, seat(label), codes=True) for label in ARENA[:2])
    sync(till, desk, east, west)
    backup = cluster.backup()
    desk.ask("refund", sale=refunded["sale"])
    assert east.scan(used) == "admitted"
    desk.sync().close()
    east.sync().close()
    until(lambda: west.ask("ticket", sale=refunded["sale"])["ticket"]["lines"][0]["ended"])
    until(lambda: west.ask("ticket", sale=used["sale"])["ticket"]["inside"])
    restore(cluster, backup)
    west.syncs(60)
    verdicts = [west.scan(refunded), west.scan(used)]
    expect(verdicts == ["void", "duplicate"], f"a refunded ticket and a used one are {verdicts}")


@mark.fixed("record-3")
def test_a_removed_row_never_shows_beside_the_rest_of_its_removal():
    cluster = Cluster()
    office, till, desk = cluster.office(), cluster.device("till"), cluster.device("member")
    for device in (office, desk):
        device.ask("watch", prefix="permit/")
    backup = cluster.backup()
    sale = till.sell(1, BEER)["sale"]
    sync(till, desk)
    till.close()
    desk.ask("refund", sale=sale)  # After the restore, the desk's upload waits behind this.
    desk.put("permit/9")
    sync(desk, office)
    until(lambda: office.keys("permit/"))
    office.ask("commit", edits=[{"remove": "permit/9"}, {"set": "permit/9-withdrawn", "value": "yes"}])
    until(lambda: desk.keys("permit/") == {"permit/9-withdrawn"})
    restore(cluster, backup)
    expect(not eventually(lambda: len(desk.keys("permit/")) == 2, 30), "the permit shows beside the note of its removal")


@mark.fixed("record-4")
def test_a_desk_that_is_only_briefly_open_delivers():
    """Its sales follow a refund whose own sale is away. They may stay hidden meanwhile, if an alarm says for whom they wait."""
    cluster = Cluster()
    office, till, desk = cluster.office(), cluster.device("till", "till-7"), cluster.device("supervisor", "desk-3")
    backup = cluster.backup()
    sale = till.sell("first", BEER)["sale"]
    sync(till, desk)
    desk.ask("refund", sale=sale)
    desk.sync().close()
    till.close()
    restore(cluster, backup)
    sales = set()
    for spell in range(6):
        sales.add(desk.open().sell(spell, BEER)["sale"])
        server = desk.delivers(12) and desk.status("server")
        desk.close()
        if server:
            break
    expect(server, "after six spells online, the desk has no receipt")
    expect(eventually(lambda: sales <= office.books().keys(), 10) or cluster.alarm_names(till.name, desk.name), "sales wait in silence")
    cluster.empty_disk(server)
    cluster.wait_until_well()
    till.open().sync()
    expect(eventually(lambda: sales <= (books := office.books()).keys() and payments(books, sale) == [-500, 500], 30), "an edit is lost")


@mark.fixed("record-6")
def test_the_refund_of_an_upgrade_never_shows_without_it():
    cluster = Cluster()
    office, till = cluster.office(arena=ARENA, box=["B1"]), cluster.device("till")
    first, second = cluster.device("supervisor", "first"), cluster.device("supervisor", "second")
    sale = till.sell(1, seat("14C"))["sale"]
    sync(till, first)
    backup = cluster.backup()
    assert result(first.ask("upgrade", sale=sale, to=seat("B1", "box", price=9000), wait_ms=30_000)) == "confirmed"
    sync(first, second)
    assert second.ask("refund", sale=sale)["total"] == 9000
    second.sync()
    if not CONTROL:
        first.close()
    cluster.restore(backup)

    def shows_alone():
        books = office.books()
        return "broken" in str(books) or (-9000 in payments(books, sale) and len(payments(books, sale)) < 3)

    expect(not eventually(shows_alone, 60), "the refund shows without its upgrade")
    expect("total" not in second.attempt("refund", sale=sale, timeout_ms=5000), "the ticket was paid back twice")
    sync(first.close().open(), second)
    expect(eventually(lambda: payments(office.books(), sale) == [-9000, 4500, 4500], 30), "a payment is lost")


@mark.fixed("K15")
def test_a_refund_never_shows_without_its_sale():
    cluster = Cluster()
    office, till, desk = cluster.office(arena=ARENA), cluster.device("till"), cluster.device("supervisor")
    backup = cluster.backup()
    sale = till.sell(1, seat("14C"))["sale"]
    sync(till, desk)
    desk.ask("refund", sale=sale)
    desk.sync()
    if not CONTROL:
        till.close()
    cluster.restore(backup)
    order = f"order/{sale.removeprefix('north/')}/"

    def shows_alone():
        keys = [row["key"] for row in office.attempt("fetch", prefixes=[order], timeout_ms=5000).get("rows", [])]
        return keys and order not in keys

    expect(not eventually(shows_alone, 90), "the refund shows without its sale")
    sync(till.close().open(), desk)
    expect(eventually(lambda: payments(office.books(), sale) == [-4500, 4500], 30), "the sale or its refund is lost")


@mark.fixed("K16")
def test_a_resale_never_shows_before_the_refund_that_freed_its_seat():
    cluster = Cluster()
    office, till, desk = cluster.office(arena=ARENA), cluster.device("till"), cluster.device("supervisor")
    first = till.sell(1, seat("14C"))["sale"]
    sync(till, desk)
    backup = cluster.backup()
    desk.ask("refund", sale=first)
    desk.sync().close()
    resale = until(lambda: result(answer := till.offer(2, seat("14C"))) == "confirmed" and answer["sale"])
    till.sync()
    restore(cluster, backup)

    def valid():
        return [sale for sale, entry in office.books().items() for it in (entry["order"] or {}).get("lines", []) if not it["ended"]]

    expect(not eventually(lambda: len(valid()) > 1, 90), "14C has two valid tickets")
    sync(desk.open(), till)
    expect(eventually(lambda: valid() == [resale], 30), "in the end the resale is not the one valid ticket")


@mark.fixed("operator-9")
def test_a_price_from_before_a_restore_does_not_beat_a_later_import():
    catalog = "scope,item,stock,price\nnorth,shirt,unlimited,45.00\n"
    cluster = Cluster()
    cluster.load(catalog).must()
    office, till = cluster.office(), cluster.device("till")
    backup = cluster.backup()
    office.ask("set_item", item="shirt", price=1000)
    office.sync()
    cluster.load(catalog).must()
    sync(office, till)
    assert till.sell(1, {"item": "shirt"})["total"] == 4500
    till.sync()
    office.close()
    cluster.restore(backup)
    cluster.accept_losses(office.name)
    if CONTROL:
        office.open().sync().close()
    imported = cluster.load(catalog)
    office.open().sync()
    time.sleep(5)
    sync(office, till)
    total = till.sell(2, {"item": "shirt"})["total"]
    expect(total == 4500 or not imported.worked, f"the till charges {total}")


@mark.fixed("operator-10")
def test_a_sale_that_was_pending_in_the_backup_ends_after_going_back():
    cluster = Cluster.at_format_35()
    office, till = cluster.office(arena=ARENA), cluster.device("till")
    till.sell("first", BEER)
    till.sync()
    # With one voter down and another restarted, the seam pauses.
    cluster.kill(2, 3)
    cluster.start(2)
    until(lambda: cluster.serves(1, 2))
    sale = till.pend(1, seat("14C"))
    until(lambda: office.order(sale).get("state") == "pending")
    backup = "pending.backup"
    cluster.must("backup", backup, "--accept-missing-edits")  # Server 2 has not heard from server 3 since it started.
    cluster.start(3)
    until(lambda: office.order(sale).get("state") == "confirmed")
    till.sync()
    (cluster.restore if CONTROL else cluster.go_back)(backup)
    sync(till, office)
    till.close().open().sync()
    expect(eventually(lambda: office.order(sale).get("state") in ("confirmed", "declined"), 45), "the order stays pending")


@mark.fixed("restore-7")
def test_no_alarm_accuses_the_desk_that_transferred_a_lost_sale():
    cluster = Cluster()
    cluster.office(arena=ARENA)
    till, desk = cluster.device("till"), cluster.device("supervisor", "desk")
    backup = cluster.backup()
    sale = till.sell(1, seat("14C"))["sale"]
    sync(till, desk)
    if CONTROL:
        desk.ask("refund", sale=sale)
    else:
        desk.ask("transfer", sale=sale, to={"name": "Bo"})
    desk.sync()
    till.close()
    cluster.restore(backup)
    assert desk.delivers(180)
    expect(not cluster.alarm_names("another device's units"), "an alarm says to revoke the honest desk")


@mark.fixed("design-17")
def test_a_restore_with_the_founding_file_can_make_tokens():
    cluster = Cluster()
    till = cluster.device("till").close()
    cluster.restore(cluster.backup(), *([] if CONTROL else ["--config", "founding.toml"]))
    till.open().sync().sell(1, BEER)
    till.sync()
    expect(*cluster.command("token", "--home", "north", "--name", "new", "--role", "till"))


@mark.fixed("runbook-11", race=True)
def test_a_scan_by_name_never_shows_before_its_sale():
    cluster = Cluster(is_proxied=True)
    till, gate, reader = cluster.device("till"), cluster.gate(), cluster.device("gate", "reader")
    backup = cluster.backup()
    sale = till.sell(1, ENTRY)["sale"]
    sync(till, gate)
    gate.ask("scan", sale=sale)
    sync(gate, reader)
    cluster.network.delay_s["till"] = 0.4
    restore(cluster, backup)
    [first_seen] = until(lambda: reader.attempt("gate_list", day="fri", detached=True).get("tickets"))
    expect("broken" not in first_seen, f"another gate reads {first_seen}")


@mark.fixed("K55")
def test_a_used_token_does_not_enrol_again():
    cluster = Cluster()
    backup, token = cluster.backup(), cluster.token("till", "till")
    Device("first").open("--token", token).sync().close()
    restore(cluster, backup)
    with contextlib.suppress(Refused):
        expect(not Device("second").open("--token", token).syncs(), "one token has enrolled two devices")


@mark.fixed("census-1", race=True)
def test_a_till_that_restarts_during_a_restore_delivers_after_an_earlier_going_back():
    cluster = Cluster.at_format_35()
    tills = [cluster.device("till", f"till-{number}") for number in range(4)]

    def trade(*ids):
        sales = {till.sell(id, BEER)["sale"] for till in tills for id in ids}
        sync(*tills)
        return sales

    kept = trade(1, 2)
    thursday = cluster.backup()
    trade(3, 4)
    cluster.go_back(thursday)
    sync(*tills)
    kept |= trade(5, 6)
    friday = cluster.backup()
    kept |= trade(7, 8)
    holders = [till.offline().status("holder") for till in tills]
    cluster.restore(friday)
    for till, holder in zip(tills, holders, strict=True):
        till.online()
        until(lambda till=till, holder=holder: till.status("holder") != holder, 0)  # It has heard of the restore, and has yet to deliver.
        if not CONTROL:
            till.offline().close().open()
        kept.add(till.sell(9, BEER)["sale"])
    expect(all(till.syncs(60) for till in tills), "a till no longer delivers")
    expect(eventually(lambda: cluster.confirmed() == kept, 25, 1), "the books differ from what the tills sold")


@mark.fixed("census-4")
def test_a_moved_till_syncs_after_a_restore_without_its_old_site():
    """If it must wait for that site, its status must say so."""
    cluster = Cluster(is_proxied=True, north=[4, 5, 6], south=[1, 2, 3])
    till = cluster.device("till")
    backup = cluster.backup()
    till.sell(1, BEER)
    run(NEW, "move", "--data", till.sync().close().folder, "--token", cluster.token("moved", "till", "south")).must()
    till.open().sync()
    cluster.must("cluster", "revoke", "north/till", "--accept-refusing-tickets")
    if not CONTROL:
        cluster.network.allow(lambda caller, server: caller != till.name or server in cluster.hosts["south"])
    cluster.restore(backup)
    cluster.accept_losses("till")
    till.sell(2, BEER)
    until(till.delivers)
    expect(till.syncs(60) or till.status("waiting_for"), "`sync` does not end, and the till says that it waits for nothing")


def go_back_and_restore(cluster, again):
    """Three tills sell around both restores. `again` picks the second's backup: the first's, or one made just after going back."""
    tills = [cluster.device("till", f"till-{number}") for number in range(3)]
    kept = {till.sell("early", BEER)["sale"] for till in tills}
    sync(*tills)
    backup = cluster.backup()
    for number, till in enumerate(tills):
        till.sell_beers(range(number + 1))
    sync(*tills)

    def restore(how, backup, id):
        for till in tills:
            till.offline()
        how(backup)
        kept.update(till.sell(id, BEER)["sale"] for till in tills)

    restore(cluster.restore if CONTROL else cluster.go_back, backup, "between")
    if not (again or CONTROL):
        backup = cluster.backup()
    sync(*[till.online() for till in tills])
    restore(cluster.restore, backup, "late")
    return [till.online() for till in tills], kept


@mark.fixed("census-6", race=True)
def test_what_going_back_gave_up_is_no_lost_history_at_the_next_restore():
    cluster = Cluster.at_format_35()
    tills, kept = go_back_and_restore(cluster, again=False)
    sync(*tills)
    assert kept <= cluster.confirmed()
    expect(not eventually(lambda: "Lost History" in cluster.command("status", "alarms").said, 20, 1), "an alarm says that history is lost")


@mark.fixed("rollcall-2")
def test_what_going_back_gave_up_is_named_when_the_same_backup_is_restored_again():
    """A device that missed the first restore may bring back a refund of such a sale."""
    cluster = Cluster.at_format_35()
    tills, kept = go_back_and_restore(cluster, again=True)
    until(lambda: all(it["reason"] != "absent" for it in cluster.recovery()["missing"]))
    named = {(it["subject"], it["reason"]) for it in cluster.recovery()["missing"]}
    expect(named == (set() if CONTROL else {(till.name, "gap") for till in tills}), f"the recovery names {named}")
    if named:
        cluster.accept_losses()
    sync(*tills)
    assert kept <= cluster.confirmed()
