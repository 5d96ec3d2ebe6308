"""An erasure that succeeds leaves no trace of the person, or names where one is."""

import contextlib
import itertools
import shutil
import sqlite3
import string
import time

from pytest import mark, skip

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, NEW, Cluster, eventually, expect, run, seat, sync, until
from cases.rig.disks import files_with, flip, full, move_to_small_disk, noise

ADA = "ada.lovelace@example.com"
BUYER = {"email": ADA}
ERASE_HER = ("erase", "--matching", f"email={ADA}")


@mark.fixed("design-9", race=True)
def test_the_till_of_an_abandoned_sale_does_not_put_its_erased_buyer_back():
    cluster = Cluster(is_proxied=True)
    office, till = cluster.office(), cluster.device("till")

    def settle():
        till.online()
        until(lambda: not till.status("pending"))
        till.sync()

    # The servers must have the sale while it is pending. So the till's link is slow, and drops before the grant.
    for id in range(8):
        office.create(f"box-{id}", ["14C"])
        cluster.network.delay_s["till"] = 0.5
        sale = till.pend(id, seat("14C", f"box-{id}"), customer=BUYER)
        eventually(lambda sale=sale: office.order(sale), 10, 0.01)
        till.offline()
        cluster.network.delay_s.clear()
        if office.order(sale).get("state") == "pending" and till.status("pending"):
            break
        settle()
    else:
        skip("no sale stayed pending")
    if CONTROL:
        settle()
    else:
        office.ask("abandon", sale=sale)
    office.sync()
    if cluster.command("erase", sale).worked:
        settle()
        expect(eventually(lambda: ADA not in str(office.sync().ask("order", sale=sale)), 20), "the servers have the buyer again")


@mark.fixed("design-9")
def test_erasing_an_archived_sale_that_has_a_later_note_does_not_pass_for_done():
    cluster = Cluster()
    till = cluster.device("till")
    sale = till.sell(1, BEER, customer=BUYER)["sale"]
    till.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    if not CONTROL:
        till.ask("note", sale=sale, text="asked to be forgotten")
        till.sync()
    if cluster.command("erase", sale).worked:
        expect(ADA not in str(cluster.export(archive="fri.archive")), "the archive still has the buyer")


def expect_gone_or_named(cluster, erased):
    if erased.worked and "fri.archive" not in erased.said:
        expect(ADA not in str(cluster.export(archive="fri.archive")), "`erase` named no archive, and one still has the buyer")


@mark.fixed("restore-10", race=True)
def test_erasing_names_an_archive_that_was_interrupted():
    cluster = Cluster()
    till = cluster.device("supervisor")
    till.sell_beers(range(6000))
    sale = till.sell("z", BEER, customer=BUYER)["sale"]
    till.sync()
    if CONTROL:
        cluster.must("erase", sale)
    cluster.interrupt_archive("fri.archive", till, after="north/fri/main/0", before=sale)
    erased = cluster.command("erase", sale)
    cluster.must("archive", "fri.archive", *FRIDAY)
    expect_gone_or_named(cluster, erased)


@mark.fixed("operator-11")
def test_erasing_names_an_archive_that_was_made_after_the_restored_backup():
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER, customer=BUYER)
    till.sync()
    backup = cluster.backup()
    cluster.must("archive", "fri.archive", *FRIDAY)
    cluster.restore(cluster.backup() if CONTROL else backup)
    cluster.accept_losses()
    till.sync()
    expect_gone_or_named(cluster, cluster.command(*ERASE_HER))


@mark.fixed("operator-4")
def test_erasing_finds_a_received_order_of_a_site_that_is_cut_off_or_fails():
    cluster = Cluster(is_proxied=True, north=[3, 4, 5], south=[1, 2, 3])
    till = cluster.device("till").sync()
    if not CONTROL:
        cluster.split({1, 2, 3, "office"}, {4, 5, "till"})
    till.sell(1, BEER, customer=BUYER)
    assert till.syncs()
    if cluster.command(*ERASE_HER, *cluster.network.proxy("office")).worked:
        cluster.heal()
        till.sync()
        expect(eventually(lambda: ADA not in str(cluster.export()), 10, 1), "an order that had a receipt still names her")


@mark.fixed("stress-8")
def test_an_order_whose_people_have_many_small_fields_can_be_erased():
    cluster = Cluster()
    gateway = cluster.gateway()
    fields = itertools.islice(itertools.product(string.ascii_letters + string.digits, repeat=2), 3200)
    person = BUYER | ({"wish": "x" * 16_000} if CONTROL else {"".join(field): "x" for field in fields})
    if gateway.call("/v1/sales", {"sale": "north/fri/web/1", "lines": [ENTRY], "customer": person})[0] in (200, 202):
        for _ in range(15):
            gateway.call("/v1/transfers", {"sale": "north/fri/web/1", "to": person})
    ordinary = gateway.sell(2, ENTRY, customer=BUYER)["sale"]
    until(lambda: ordinary in cluster.confirmed())
    for _ in range(2):
        erased = cluster.command(*ERASE_HER)
    expect(eventually(lambda: ADA not in str(cluster.export()), 5, 1), erased.said)


@mark.fixed("disks-12")
@mark.needs("namespaces")
def test_a_backup_that_succeeds_has_noted_the_erasures_for_a_restore():
    cluster = Cluster()
    desk = cluster.office()
    sale = desk.sell(1, BEER, customer=BUYER)["sale"]
    desk.sync()
    monday = cluster.backup()
    desk.ask("erase", sale=sale)
    desk.sync().close()
    move_to_small_disk(cluster.folder)
    with full(cluster.folder):
        tuesday = cluster.command("backup", "tuesday")
    if not tuesday.worked:
        cluster.backup()
    cluster.restore(monday)
    cluster.accept_losses(desk.name)
    [order] = cluster.export()
    expect(ADA not in str(order), "the erased buyer is back after the restore")


@mark.fixed("disks-10")
def test_an_erased_buyer_leaves_the_files_of_a_salvaged_till():
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER, customer=BUYER)
    till.sync().kill()
    if not CONTROL:
        flip(till.folder / "device.journal-0", 100)
        run(NEW, "salvage", "--data", till.folder).must()
    till.open().sync()
    assert files_with(ADA, till.folder)
    cluster.must(*ERASE_HER)
    till.sync()
    expect(eventually(lambda: not files_with(ADA, till.folder), 40, 1), f"she is still in {files_with(ADA, till.folder)}")


@mark.fixed("outside-11", race=True)
def test_an_erased_buyer_leaves_the_files_of_a_gateway_that_another_program_was_reading():
    cluster = Cluster()
    gateway = cluster.gateway()
    sale = gateway.sell(1, ENTRY, customer=BUYER)["sale"]
    until(lambda: gateway.sales() and cluster.confirmed() and files_with(ADA, gateway.folder))
    with contextlib.closing(sqlite3.connect(f"file:{gateway.folder}/changes.db?mode=ro", uri=True, isolation_level=None)) as reader:
        if not CONTROL:
            reader.execute("BEGIN")
            reader.execute("SELECT count(*) FROM sqlite_master").fetchall()
        cluster.must("erase", sale)
        gateway.sell(2, ENTRY)
        time.sleep(8)
    gateway.sell(3, ENTRY)
    expect(eventually(lambda: not files_with(ADA, gateway.folder), 60, 1), f"she is still in {files_with(ADA, gateway.folder)}")


@mark.fixed("runbook-2")
def test_erasing_a_sale_in_an_archive_spares_another_of_the_same_name():
    cluster = Cluster()
    one, other = cluster.device("till", "one"), cluster.device("till", "other")
    one.sell(17, BEER, customer=BUYER)
    other.sell(18 if CONTROL else 17, BEER, customer={"name": "Bo"})
    sync(one, other)
    cluster.must("archive", "fri.archive", *FRIDAY)
    cluster.command("erase", "north/fri/main/17", "--archive", "fri.archive")
    first, second = cluster.export(archive="fri.archive")
    expect(first["customer"] or second["customer"], "both buyers are gone for good")


@mark.fixed("runbook-3")
def test_erasing_an_archived_order_that_has_no_buyer_erases_its_notes():
    cluster = Cluster()
    till = cluster.device("till")
    sale = till.sell(1, BEER)["sale"]
    till.ask("note", sale=sale, text=ADA)
    till.sync()
    if CONTROL:
        cluster.must("erase", sale)
    cluster.must("archive", "fri.archive", *FRIDAY)
    if cluster.command("erase", sale, "--archive", "fri.archive").worked:
        expect(ADA not in str(cluster.export(archive="fri.archive")), "the archive still has the note")


@mark.fixed("K57")
def test_an_erased_buyer_leaves_the_files_of_a_quiet_clusters_servers():
    cluster, name = Cluster(), noise(24)  # Compression leaves it as it is.
    till = cluster.device("till")
    sale = till.sell(1, BEER, customer={"name": "Bo" if CONTROL else name})["sale"]
    till.sync()
    cluster.must("erase", sale)

    def holders():
        return [file for server in cluster.servers.values() for file in files_with(name, server.data)]

    expect(eventually(lambda: not holders(), 120, 10), f"two minutes later the name is still in {holders()}")


@mark.fixed("lost-reservation")
def test_an_erasure_reaches_a_reservation_that_ended_with_its_run():
    cluster = Cluster()
    cluster.office(arena=["14C", "14D"])
    till = cluster.device("till", options=["--tenure", "one-run"])
    assert till.ask("reserve", sale="north/fri/main/1", lines=[seat("14C")], customer=BUYER, wait_ms=30_000)["outcome"] == "reserved"
    if CONTROL:
        till.close()
    else:
        till.kill()
    till.open().sync().sell(2, seat("14D"), customer=BUYER)
    till.sync()
    cluster.must(*ERASE_HER)
    till.sync()
    expect(eventually(lambda: not files_with(ADA, till.folder), 60 if CONTROL else 20), "the till's files still have the buyer")


@mark.fixed("lost-reservation-unsaved")
def test_a_reservation_that_cannot_outlive_its_run_never_stores_its_buyer():
    cluster = Cluster()
    cluster.office(arena=["14C"])
    till = cluster.device("till", options=["--tenure", "one-run"])
    customer = {} if CONTROL else BUYER
    assert till.ask("reserve", sale="north/fri/main/1", lines=[seat("14C")], customer=customer, wait_ms=30_000)["outcome"] == "reserved"
    expect(not files_with(ADA, till.folder), "the till's files have the buyer")
    sale = till.ask("confirm", sale="north/fri/main/1")["sale"]
    assert till.sync().order(sale)["customer"] == customer


@mark.fixed("lost-reservation-restored")
@mark.parametrize("restored", ["till", "cluster"])
def test_an_erasure_reaches_a_reservation_that_a_restore_has_taken(restored):
    cluster = Cluster()
    office = cluster.office(arena=["14C", "14D"])
    till = cluster.device("till")
    office.sell(2, seat("14D"), customer=BUYER)
    sync(office, till)
    backup = cluster.backup()
    reserved = till.ask("reserve", sale="north/fri/main/1", lines=[seat("14C")], customer={} if CONTROL else BUYER, wait_ms=30_000)
    if restored == "till":
        shutil.copytree(till.sync().close().folder, "copy")
        till.open().sell("later", BEER)
        shutil.rmtree(till.sync().close().folder)
        shutil.copytree("copy", till.folder)
        till.open()
    else:
        cluster.restore(backup)
    sync(till, office)
    cluster.must(*ERASE_HER)
    till.sync()
    expect(eventually(lambda: not files_with(ADA, till.folder), 60), "the till's files still have the buyer")
    assert till.close().open().attempt("confirm", sale=reserved["sale"])["error"]["state"] == "lost"
