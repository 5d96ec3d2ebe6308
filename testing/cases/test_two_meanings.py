"""Input that can be read in two ways, a port that is taken, and a till that moves often."""

import socket
import time
from pathlib import Path

import openpyxl
from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, Cluster, eventually, expect, result, run, sync, until
from cases.test_last_copies import back_up_and_let_devices_hear
from cases.test_second import import_price


@mark.fixed("shown-price")
@mark.needs("soffice")
@mark.parametrize("kind", ["xlsx", "xls", "ods"])
def test_a_price_that_its_cell_shows_as_another_number_is_refused(kind):
    cluster = Cluster()
    true = [(12.5, "0.00"), (1250, "#,##0"), (12.5, "#,##0.00 [$€-407]"), (12.5, "General"), (13, "0")]
    untrue = [] if CONTROL else [(12.5, "0"), (12.5, '"£"#,##0'), (12.25, "0.0"), (0.15, "0%")]
    book = openpyxl.Workbook()
    for number, (price, number_format) in enumerate(true + untrue):
        sheet = book.create_sheet(f"s{number}")
        sheet.append(["scope", "item", "stock", "price"])
        sheet.append(["north", f"cup{number}", 20, price])
        sheet["D2"].number_format = number_format
    book.save("catalog.xlsx")
    profile = f"-env:UserInstallation={Path('profile').resolve().as_uri()}"
    run("soffice", profile, "--headless", "--convert-to", kind, "--outdir", "saved", "catalog.xlsx").must()
    for number, cell in enumerate(true + untrue):
        imported = cluster.load_file(f"saved/catalog.{kind}", "--sheet", f"s{number}", "--decimals", 2)
        expect(imported.worked == (cell in true), f"of {cell} it says {imported.said}")


@mark.fixed("field-8")
@mark.needs("soffice")
@mark.parametrize("kind", ["xlsx", "xls", "ods"])
@mark.parametrize(
    "cell", [(4550, r"0\.00"), (4550, r"0\.000"), (12, '0".99"'), (15, '#,##0",000"')], ids=["45.50", "4.550", "12.99", "15,000"]
)
def test_a_price_whose_format_writes_a_point_or_digits_of_its_own_is_refused(cell, kind):
    price, number_format = cell
    imported = import_price(price, "0%" if CONTROL else number_format, kind)
    expect(not imported.worked and "line 2: the cell under price" in imported.said, imported.said)


@mark.fixed("field-8")
@mark.needs("soffice")
def test_an_ods_price_that_shows_german_thousands_is_imported():
    """It shows 4.550 too."""
    imported = import_price(4550, "[$-407]#,##0", "ods")
    expect(imported.worked, imported.said)


@mark.fixed("sheets-4-no-terms")
def test_an_import_with_no_terms_that_parts_a_row_of_seats_is_refused_or_parts_it():
    cluster, row_end = Cluster(), "|" if CONTROL else "\n"
    cluster.load('scope,item,seats\nnorth,hall,"A1 A2 B1 B2"\n').must()
    if cluster.load(f'scope,item,seats\nnorth,hall,"A1 A2{row_end}B1 B2"\n').worked:
        sale = cluster.device("till").offer(1, {"item": "hall", "together": 3, "price": 100})
        assert "error" not in sale, sale
        expect(result(sale) != "confirmed", f"seats of two rows are sold as neighbours: {sale.get('lines')}")


@mark.fixed("taken-port")
def test_a_gate_whose_port_another_program_has_opens_and_hears_its_neighbour():
    cluster = Cluster()
    till, one, other = cluster.device("till"), cluster.gate("one"), cluster.gate("other")
    ticket, host = till.sell(1, ENTRY, codes=True), cluster.network.host
    sync(till, one, other)
    with socket.create_server((host, 0)) as stranger:
        address = f"{host}:{0 if CONTROL else stranger.getsockname()[1]}"
        tried = run(NEW, "device", "--data", one.close().folder, "--nearby", address)
        expect(tried.worked, tried.said)
        one.open("--nearby", address)
        other.close().open(*cluster.nearby)
        until(lambda: one.status("neighbours") and other.status("neighbours"))
        cluster.kill()
        assert other.scan(ticket) == "admitted"
        time.sleep(2)  # The hint is on its way.
        expect(one.scan(ticket) == "duplicate", "both gates admit the ticket")


@mark.fixed("former-4")
def test_an_older_backup_gets_back_what_a_till_sold_five_moves_ago():
    cluster = Cluster()
    till, older = cluster.device("till"), cluster.backup()
    old_id = till.id
    till.sell(1, BEER)
    for number in range(4 if CONTROL else 5):
        run(NEW, "move", "--data", till.sync().close().folder, "--token", cluster.token(f"moved-{number}", "till")).must()
        till.open().sync()
        if number in (0, 3, 4):
            back_up_and_let_devices_hear(cluster)
    till.close().open().sync()
    cluster.restore(older)
    is_back = eventually(lambda: all(it["reason"] != "absent" for it in cluster.recovery()["missing"]), 30, 1)
    expect(is_back, f"its first id, {old_id}, stays absent")
    expect(till.syncs(60) and eventually(lambda: len(cluster.confirmed()) == 1, 20, 1), "a received sale is lost")
