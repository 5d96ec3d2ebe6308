"""What the fixes to imports, the stream, searches, alarms and alerts broke or left."""

import sqlite3
import time
from contextlib import closing
from pathlib import Path

import openpyxl
from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, NEW, OLD, Cluster, eventually, expect, result, run, spawn, until
from cases.test_box_office import shown
from cases.test_gateway import Follower, cash
from cases.test_import import import_workbook, is_taken
from cases.test_operator import pages, raised


@mark.fixed("sheets-1")
def test_seats_that_are_written_once_in_a_merged_cell_are_sold_once():
    cluster = Cluster()
    rows = [["scope", "item", "seats", "price"], ["north", "adult", "14A-14F", 60], ["north", "child", "15A-15F" if CONTROL else None, 25]]
    if is_taken(import_workbook(cluster, rows, merged=None if CONTROL else "C2:C3")):
        till = cluster.device("till")
        sold = [result(till.offer(item, {"item": item, "seats": ["14C"]})) for item in ("adult", "child")]
        expect(sold.count("confirmed") == 1, f"the sales of seat 14C are {sold}")


@mark.fixed("sheets-1")
def test_a_stock_that_is_written_once_in_a_merged_cell_is_sold_once():
    cluster = Cluster()
    rows = [["scope", "item", "stock", "price"], ["north", "adult", 9 if CONTROL else 10, 60],
            ["north", "child", 1 if CONTROL else None, 25]]
    if is_taken(import_workbook(cluster, rows, merged=None if CONTROL else "C2:C3")):
        till = cluster.device("till")
        sold = [result(till.offer(item, {"item": item, "count": 8})) for item in ("adult", "child")]
        expect(sold.count("confirmed") == 1, "16 of 10 are sold")


@mark.fixed("sheets-2")
def test_a_refund_on_the_next_day_hides_no_missed_sale_from_a_follower():
    cluster = Cluster()
    gateway, desk = cluster.gateway(), cluster.device("supervisor")
    follower, late = Follower(gateway), cluster.device("till").offline()
    unseen = late.sell(2, BEER)["sale"]
    refunded = desk.sell(1, BEER)["sale"]
    desk.sync().ask("refund", sale=refunded, day="fri" if CONTROL else "sat")
    desk.sync()
    until(lambda: (sales := gateway.sales()) and cash(sales) == 0)
    follower.catch_up()
    gateway.stop()
    late.online().sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    gateway.start()
    until(lambda: not gateway.sales())
    events = follower.catch_up()
    expect(unseen in follower.sales or any("fri" in it.get("missed", []) for it in events), f"a sale was skipped in silence: {events}")


@mark.fixed("sheets-2")
def test_a_follower_is_told_of_a_refund_on_the_next_day_that_its_gateway_missed():
    cluster = Cluster()
    gateway, desk = cluster.gateway(), cluster.device("supervisor")
    follower, sale = Follower(gateway), desk.sell(1, BEER)["sale"]
    until(gateway.sales)
    follower.catch_up()
    gateway.stop()
    desk.sync().ask("refund", sale=sale, day="fri" if CONTROL else "sat")
    desk.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    gateway.start()
    until(lambda: not gateway.sales())
    events = follower.catch_up()
    expect(any(it.get("missed") or it.get("after_archive") for it in events), f"a refund was skipped in silence: {events}")


@mark.fixed("sheets-3")
def test_a_computed_stock_with_three_decimals_is_not_multiplied():
    cluster = Cluster()
    rows = [["scope", "item", "stock", "price"], ["north", "hoodie", 62 if CONTROL else 499 / 8, "12,50 €"]]
    if is_taken(import_workbook(cluster, rows, {"C2": "0"})):
        expect(result(cluster.device("till").offer(1, {"item": "hoodie", "count": 100})) != "confirmed", "100 of 62 are sold")


@mark.fixed("sheets-4")
def test_an_import_that_parts_a_row_of_seats_is_refused_or_parts_it():
    cluster, row_end = Cluster(), "|" if CONTROL else "\n"
    cluster.load('scope,item,seats,price\nnorth,hall,"A1 A2 B1 B2",30.00\n').must()
    if cluster.load(f'scope,item,seats,price\nnorth,hall,"A1 A2{row_end}B1 B2",30.00\n').worked:
        sale = cluster.device("till").offer(1, {"item": "hall", "together": 3})
        assert "error" not in sale, sale
        expect(result(sale) != "confirmed", f"seats of two rows are sold as neighbours: {sale.get('lines')}")


@mark.fixed("sheets-5")
@mark.needs("promtool")
@mark.parametrize("counter", ["seamline_disk_failures_total", "seamline_dead_ends_total"])
def test_a_second_failure_before_a_restarted_servers_first_scrape_pages(counter):
    series = {counter + '{job="seamline",instance="one"}': f"0x10 {0 if CONTROL else 1}x200 stale _x3 1x100"}
    expect(pages(series, 200, 300), "the server failed again as it started, and nobody was paged")


@mark.fixed("sheets-6")
@mark.needs("promtool")
@mark.parametrize("ages", ["30x200 stale _x16 30x120", "30x200 stale 30x137"], ids=["missed scrapes", "restart"])
def test_an_old_alarm_that_the_same_server_exports_again_does_not_page(ages):
    series = {
        raised("old", "double_spend"): "1x338" if CONTROL else "1x200 stale _x16 1x120",
        'seamline_audit_age_seconds{instance="one"}': ages,
    }
    expect(not pages(series, 200, 320), "an alarm of three hours before paged again")


@mark.fixed("sheets-7")
def test_an_erasure_spares_somebody_whose_name_has_other_letters():
    cluster = Cluster()
    till, other = cluster.device("supervisor"), "Ilgaz Kır" if CONTROL else "Ilgın Kır"
    meant, kept = (till.sell(id, BEER, customer={"name": name})["sale"] for id, name in enumerate(["İlgin Kir", other]))
    till.sync()
    erased = cluster.command("erase", "--matching", "name=İlgin Kir")
    expect(erased.worked if CONTROL else kept in erased.said, erased.said)
    expect(not till.sync().order(meant).get("customer"), "İlgin Kir was not erased")
    expect(till.sync().order(kept).get("customer") == {"name": other}, f"{other} was erased too")


@mark.fixed("sheets-8")
def test_an_unquoted_thousands_separator_shifts_nothing():
    cluster, stock = Cluster(), "2500" if CONTROL else "2,500"
    if is_taken(cluster.load(f"scope,item,stock,price,notes\nnorth,cap,200,9,one size\nnorth,shirt,{stock},12.50\n", "--decimals", 2)):
        total = cluster.device("till").sell(1, {"item": "shirt"})["total"]
        expect(total == 1250, f"a shirt of 12.50 costs {total}")


@mark.fixed("sheets-9")
@mark.needs("soffice")
def test_a_nul_before_a_formula_does_not_let_it_start():
    cluster = Cluster()
    till = cluster.device("till")
    till.offer(1, BEER, cashier="=6*7" if CONTROL else "\0=6*7")
    till.sync()
    cluster.must("export", "north", "--ledger", "ledger.csv")
    run("soffice", f"-env:UserInstallation={Path('profile').resolve().as_uri()}", "--headless", "--convert-to", "xlsx", "ledger.csv").must()
    formulas = [cell.value for row in openpyxl.load_workbook("ledger.xlsx").active for cell in row if cell.data_type == "f"]
    expect(not formulas, f"LibreOffice runs {formulas}")


@mark.fixed("sheets-10")
def test_a_gateway_that_is_upgraded_and_moved_in_one_stop_invents_no_lost_sale():
    cluster = Cluster(binary=OLD, south=[1, 2, 3])
    gateway = cluster.gateway("member")
    gateway.sell(1, BEER)
    until(lambda: gateway.sales() and cluster.export())
    follower = Follower(gateway)
    follower.catch_up()
    gateway.stop()
    cluster.raise_format()
    gateway.binary = NEW
    move = NEW, "move", "--data", gateway.folder, "--token", cluster.token("web", "member", "south")
    if CONTROL or "open it once" in run(*move).said:
        gateway.start()
        gateway.stop()
    run(*move).must()
    gateway.start()
    events = follower.catch_up()
    expect(all(it["order"] for it in follower.sales.values()), f"the stream reports a sale as lost: {events}")


@mark.fixed("sheets-11")
def test_a_gateway_whose_feed_has_a_flipped_bit_starts_over():
    cluster = Cluster()
    gateway, file = cluster.gateway(), Path("web/changes.db")
    gateway.sell(1, BEER)
    until(cluster.confirmed)
    cluster.must("archive", "fri.archive", *FRIDAY)
    until(lambda: not gateway.sales())
    gateway.stop()
    with closing(sqlite3.connect(file)) as database:
        [[key, row]] = database.execute("SELECT key, row FROM rows WHERE key = 'order/fri/~archived'")
    data = bytearray(file.read_bytes())
    at = data.index(key.encode() + row) + len(key)
    data[at] ^= 0 if CONTROL else 2
    file.write_bytes(data)
    with open("web.log", "w") as log:
        spawn(NEW, "gateway", "--data", gateway.folder, "--listen", gateway.address, stdout=log, stderr=log)

    def sells():
        try:
            return gateway.call("/v1/sales", {"sale": "north/sat/web/2", "lines": [BEER]}, "key", 3)[0] in (200, 202)
        except OSError:
            return False

    expect(eventually(sells, 20), f"the gateway sells nothing: {Path('web.log').read_text()[-300:]}")


@mark.fixed("sheets-12")
@mark.parametrize("written", ["30Jul-1Aug", "2027-7-30"])
def test_other_ranges_and_dates_admit_on_their_day(written):
    cluster, day = Cluster(), "2027-07-30"
    if is_taken(cluster.load(f"scope,item,stock,price,days\nnorth,pass,50,80.00,{day if CONTROL else written}\n")):
        ticket, gate = cluster.device("till").sell(1, {"item": "pass"}, codes=True), cluster.device("gate")
        gate.ask("watch_gate", day=day)
        expect(gate.scan(ticket, day) == "admitted", f"the days became {ticket['codes'][0]['days']}")


@mark.fixed("sheets-12")
@mark.parametrize("written", ["1/20/27", "2027-01-20"])
def test_seats_that_became_another_form_of_date_are_refused(written):
    cluster = Cluster()
    if is_taken(cluster.load(f"scope,item,seats,price\nnorth,balcony,{'1..20' if CONTROL else written},30.00\n")):
        expect(cluster.device("till").sell(1, {"item": "balcony"})["lines"][0]["seats"] != [written], f"the seat {written} is sold")


@mark.fixed("sheets-13")
def test_an_item_that_is_merged_beside_two_lines_of_remarks_is_still_read():
    cluster, book = Cluster(), openpyxl.Workbook()
    for row in [["scope", "item", "stock", "remarks"], ["north", "cap", 20, "one size"], [None] * 3 + [None if CONTROL else "# ask Bo"]]:
        book.active.append(row)
    for column in "ABC":
        book.active.merge_cells(f"{column}2:{column}3")
    book.save("catalog.xlsx")
    expect(*cluster.load_file("catalog.xlsx"))


@mark.fixed("sheets-14")
def test_a_search_for_an_items_whole_name_shows_it_on_the_first_page():
    cluster = Cluster()
    others = "".join(f"north,show-{number}-vip,5\n" for number in range(3 if CONTROL else 30))
    cluster.load(f"scope,item,stock\nnorth,vip,5\n{others}").must()
    items = until(lambda: cluster.console("/api/items?scope=north&search=vip").get("items"))
    expect("vip" in [it["item"] for it in items], "the first page of a search for vip lacks vip")


@mark.fixed("sheets-15")
def test_a_server_that_stays_down_after_all_were_killed_is_not_covered_by_an_earlier_acknowledgement():
    cluster = Cluster()

    def until_settled():
        until(lambda: shown(cluster, "dead_server") or shown(cluster, "dead_server", "acknowledged"))
        eventually(lambda: shown(cluster, "dead_server") and False, 10, 0.5)

    cluster.kill(3)
    until_settled()
    cluster.must("cluster", "acknowledge", shown(cluster, "dead_server")[0]["id"], "--note", "a planned restart")
    cluster.restart(3)
    time.sleep(12)
    cluster.kill(3)
    if not CONTROL:
        cluster.kill(1, 2)
        cluster.start(1, 2)
        until(lambda: cluster.serves(1, 2))
    until_settled()
    expect(eventually(lambda: shown(cluster, "dead_server"), 10), "the second outage raises no alarm")
