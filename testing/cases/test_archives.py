"""Archives, exports and takings."""

import csv
import os
import pty
import re
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, Cluster, eventually, expect, seat, sync, until
from cases.rig.disks import full, small_disk
from cases.rig.rows import penny, text


@mark.fixed("K20")
def test_a_second_refund_that_arrives_after_the_archive_raises_an_alarm():
    cluster = Cluster()
    cluster.office(arena=["14C"])
    early, late = cluster.device("supervisor", "early"), cluster.device("supervisor", "latecomer")
    sale = early.sell(1, seat("14C"))["sale"]
    for desk in (early, late):
        desk.ask("watch_orders", day="fri")
    sync(early, late)
    for desk in (late.offline(), early):
        desk.ask("refund", sale=sale)
    early.sync()
    if not CONTROL:
        archived = cluster.command("archive", "fri.archive", *FRIDAY)
        assert archived.worked or late.name in archived.said
    late.online().sync()
    expect(cluster.alarm_names(sale, late.name), "a ticket was paid back twice, and no alarm tells")


@mark.fixed("design-10")
def test_a_search_finds_todays_order_of_somebody_who_has_an_archived_one():
    cluster = Cluster()
    desk, gateway = cluster.device("supervisor"), cluster.gateway()
    desk.ask("watch", prefix="order/")
    friday, saturday = (desk.sell(1, BEER, day=day, customer={"name": "Ada"})["sale"] for day in ("fri", "sat"))

    def both_find(*sales):
        answers = [desk.attempt("find_orders", text="ada"), gateway.call("/v1/orders/search", {"text": "ada"})[1]]
        return all(set(sales) <= {order["sale"] for order in answer.get("orders", [])} for answer in answers)

    desk.sync()
    until(lambda: both_find(friday, saturday))
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
        until(lambda: gateway.call(f"/v1/orders/{friday}")[0] == 404)
    desk.sync()
    expect(eventually(lambda: both_find(saturday), 5), "Saturday's order cannot be found")


@mark.fixed("design-11", race=True)
def test_an_archive_that_was_given_up_deletes_nothing_from_the_stream():
    cluster = Cluster()
    till, gateway = cluster.device("till"), cluster.gateway()
    till.sell_beers(range(3000))
    till.sync()
    until(lambda: len(gateway.sales()) == 3000, 0.5)
    tokens = {of: gateway.changes(f"of={of}")[0]["token"] for of in ("sales", "rows")}
    cluster.interrupt_archive("first", till, after="north/fri/main/1500", before="north/fri/main/999")
    if CONTROL:
        cluster.must("archive", "first", *FRIDAY)
    else:
        os.unlink("first")
        refusal = cluster.command("archive", "second", *FRIDAY)
        if not refusal.worked:
            advice = re.search(r"`seamline ([^`]*)`", refusal.said)[1].split()
            if not (ran := cluster.command(*advice)).worked:
                cluster.must(*advice, *set(re.findall(r"--accept[a-z-]*", ran.said)))
            cluster.must("archive", "second", *FRIDAY)
    until(lambda: not gateway.sales(), 0.5)
    [sales], [rows] = (gateway.changes(f"of={of}&after={token}") for of, token in tokens.items())
    expect(all(sale["order"] for sale in sales["sales"]), "the stream reports archived sales as lost")
    expect(not any(row.get("gone") and "/main/" in row["key"] for row in rows["rows"]), "the stream reports archived rows as gone")


@mark.fixed("restore-3")
def test_an_archive_keeps_a_note_with_its_sale():
    """The note names its sale without the stamp, as staff would type it."""
    cluster, note = Cluster(), "Ada Lovelace needs step-free access"
    till, desk = cluster.device("supervisor"), cluster.device("till")
    sales = [till.sell(f"{id:04}", BEER, customer={"email": f"c{id}@example.com"})["sale"] for id in range(600)]
    sync(till, desk)
    desk.ask("note", sale=sales[1] if CONTROL else "north/fri/main/0001", text=note)
    desk.sync()
    assert note in str(cluster.export())
    cluster.must("archive", "fri.archive", *FRIDAY)
    expect(note in str(cluster.export(archive="fri.archive") + cluster.export()), "no export of orders has the note any more")
    if cluster.command("erase", "--matching", "email=c1@example.com", "--archive", "fri.archive").worked:
        rows = str(cluster.export("rows", "fri.archive"))
        expect(note not in rows and note.encode().hex() not in rows, "the erased buyer's note is still in the archive")


@mark.fixed("operator-5")
def test_an_archive_has_all_that_was_received_before_it_began():
    cluster = Cluster(is_proxied=True, north=[2, 3, 4], spares=[5])
    desk = cluster.device("operator", "desk")
    erased, refunded = desk.sell(1, BEER, customer={"name": "Lovelace"})["sale"], desk.sell(2, BEER)["sale"]
    desk.sync()
    if not CONTROL:
        cluster.split({1, 2, 3, "office"}, {4, 5, "desk"})
    assert desk.syncs()
    desk.ask("erase", sale=erased)
    desk.ask("refund", sale=refunded)
    assert desk.syncs()
    words = ["archive", "fri.archive", *FRIDAY, *cluster.network.proxy("office")]
    cluster.command(*words)
    cluster.heal()
    desk.sync()
    cluster.must(*words)
    expect("Lovelace" not in str(cluster.export(archive="fri.archive")), "the archive names a buyer who was erased before it began")
    expect(sum(sale["ledger"]["balance"] for sale in cluster.export("ledger", "fri.archive")) == 500, "the archive lacks a refund")


@mark.fixed("stress-3")
def test_payments_with_very_long_cashiers_do_not_wedge_an_archive():
    cluster = Cluster()
    till, office = cluster.device("till"), cluster.device("member")
    for stall in "az":
        till.sell_beers(range(500), stall)
    model = till.sell("model", {**BEER, "price": 1})["sale"].split("/")[-1]
    sync(till, office)
    rows = office.ask("fetch", keys=[f"{book}/fri/main/{model}/" for book in ("order", "stock", "gate/fri/north")])["rows"]
    for number in range(5):
        id = f"x{number}~AAAAAA0{till.tag}"
        values = {row["key"].replace(model, id): row["value"] for row in rows} | {f"ledger/fri/main/{id}/": penny(number, not CONTROL)}
        till.attempt("commit", edits=[{"set": key, "value": value, "greatest": True} for key, value in values.items()])
    till.sync()
    any(cluster.command("archive", file, *FRIDAY).worked for file in ("first", "first", "second"))
    left = office.sync().ask("fetch", prefixes=["order/fri/a/", "order/fri/z/"], digest=True)["count"]
    expect(left == 0, f"{left} honest sales of 1000 can never be archived")


@mark.fixed("stress-14")
def test_an_order_that_admits_to_no_known_site_does_not_block_an_archive():
    cluster = Cluster(south=[1, 2, 3])
    till = cluster.device("till")
    honest = till.sell(1, BEER)["sale"]
    beer = "\2\0\0\0\0\1" + text("north") + text("beer") + "\1"
    order = "\1" + text(beer) + "\0\1" + text("south" if CONTROL else "nowhere") + text("fri")
    till.attempt("commit", edits=[{"set": f"order/fri/main/2~AAAAAA0{till.tag}/", "value": order, "greatest": True}])
    till.sync()
    for _ in range(2):
        archived = cluster.command("archive", "fri.archive", *FRIDAY)
    expect(not till.sync().order(honest), archived.said)


@mark.fixed("stress-2")
def test_payments_with_very_long_cashiers_do_not_hide_the_takings():
    cluster = Cluster()
    till, desk = cluster.device("till"), cluster.device("supervisor", "desk")
    desk.sell(1, BEER)
    for number in range(300):
        key = f"ledger/fri/main/x{number}~AAAAAA0{till.tag}/"
        till.attempt("commit", edits=[{"set": key, "value": penny(number, not CONTROL), "greatest": True}])
    for _ in range(2):
        sync(till, desk)
        answer = desk.attempt("takings", day="fri", site="north", timeout_ms=45_000)
        expect(all(server.process.poll() is None for server in cluster.servers.values()), "the request ended a server")
        expect("error" not in answer, f"the takings fail: {answer.get('error')}")
        expect(any(it["till"] == "desk" and it["total"] == 500 for it in answer["takings"]), "the takings lack the honest sale")


@mark.fixed("operator-12")
@mark.needs("namespaces")
def test_an_export_that_meets_a_full_disk_leaves_files_of_one_cut():
    cluster, disk = Cluster(), small_disk(1)
    till, orders, ledger = cluster.device("till"), Path("orders.jsonl"), disk / "ledger.jsonl"

    def sell_and_export(id):
        till.sell(id, BEER)
        till.sync()
        return cluster.command("export", "north", "--orders", orders, "--ledger", ledger)

    sell_and_export(1).must()
    with full(disk):
        sell_and_export(2)
    counts = [len(file.read_text().splitlines()) for file in (orders, ledger) if file.exists()]
    expect(len(set(counts)) <= 1, f"the orders and the ledger have {counts} sales")


@mark.fixed("stress-6")
def test_no_text_starts_a_formula_in_a_spreadsheet_that_splits_at_semicolons_or_tabs():
    cluster = Cluster()
    till = cluster.device("till")
    till.offer(1, BEER, cashier="=6*7" if CONTROL else "Ada;=6*7;", tender="=6*7" if CONTROL else "card\t=6*7\t")
    till.sync()
    cluster.must("export", "north", "--ledger", "ledger.csv")
    records = csv.reader(re.sub("[;\t]", ",", Path("ledger.csv").read_text(encoding="utf-8-sig")).splitlines())
    expect(not any(cell.startswith("=") for record in records for cell in record), "a cell starts a formula")


@mark.fixed("stress-7")
def test_an_export_sends_no_control_characters_of_a_till_to_a_terminal():
    cluster, clear_screen = Cluster(), "\x1b[2J\x1b[H"
    till = cluster.device("till")
    till.sell(1, BEER)
    till.offer(2, BEER, cashier="Ada" if CONTROL else clear_screen + "Ada")
    till.sync()
    screen, terminal = pty.openpty()
    with open(screen, "rb") as shown, open(terminal, "wb"):
        assert cluster.begin("export", "north", "--ledger", "-", "--format", "csv", stdout=terminal).wait() == 0
        os.write(terminal, b"the end\n")
        for row in iter(shown.readline, b"the end\r\n"):
            expect(clear_screen.encode() not in row, "a till's text cleared the operator's screen")
