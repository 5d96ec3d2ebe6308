"""A catalog is read as it was meant, or is refused."""

import zipfile

import openpyxl
from pytest import mark

from cases.rig import CONTROL, OLD, Cluster, expect, result


def is_taken(imported):
    assert imported.worked or not CONTROL, imported.said
    return imported.worked


def import_workbook(cluster, rows, formats=None, merged=None):
    book = openpyxl.Workbook()
    for row in rows:
        book.active.append(row)
    for cell, number_format in (formats or {}).items():
        book.active[cell].number_format = number_format
    if merged:
        book.active.merge_cells(merged)
    book.save("rounded.xlsx")
    # openpyxl writes 16 digits of a number, where a spreadsheet writes 17.
    with zipfile.ZipFile("rounded.xlsx") as rounded, zipfile.ZipFile("catalog.xlsx", "w") as exact:
        for part in rounded.namelist():
            exact.writestr(part, rounded.read(part).replace(b"<v>3.3</v>", f"<f>3*1.1</f><v>{3 * 1.1}</v>".encode()))
    return cluster.load_file("catalog.xlsx", "--decimals", 2)


@mark.fixed("outside-1")
def test_a_stock_with_three_decimals_is_not_multiplied():
    cluster = Cluster()
    if is_taken(cluster.load(f"scope;item;stock;price\nnorth;hoodie;{'250' if CONTROL else '250.000'};39.50\n")):
        expect(result(cluster.device("till").offer(1, {"item": "hoodie", "count": 300})) != "confirmed", "300 of 250 are sold")


@mark.fixed("outside-2")
@mark.parametrize(("written", "meant"), [("fri-sun", "fri sat sun"), ("30 Jul 2027", "2027-07-30"), ("30.07.2027", "2027-07-30")])
def test_a_range_of_days_or_a_date_admits_on_its_day(written, meant):
    cluster = Cluster()
    if is_taken(cluster.load(f"scope,item,stock,price,days\nnorth,pass,50,80.00,{meant if CONTROL else written}\n")):
        ticket, gate = cluster.device("till").sell(1, {"item": "pass"}, codes=True), cluster.device("gate")
        for day in meant.split():
            gate.ask("watch_gate", day=day)
            expect(gate.scan(ticket, day) == "admitted", f"the days became {ticket['codes'][0]['days']}")


@mark.fixed("outside-3")
def test_a_line_with_more_cells_than_the_header_shifts_nothing():
    cluster, stock = Cluster(), '"5,000"' if CONTROL else "5,000"
    if is_taken(cluster.load(f"scope,item,stock,price,notes\nnorth,cap,200,9.00,one size\nnorth,shirt,{stock},12.50,\n")):
        total = cluster.device("till").sell(1, {"item": "shirt"})["total"]
        expect(total == 1250, f"a shirt of 12.50 costs {total}")


@mark.fixed("outside-4")
def test_a_merged_cell_holds_for_each_of_its_rows():
    cluster = Cluster()
    rows = [["scope", "item", "stock", "price", "days"], ["north", "adult", 90, "60.00", "fri"], ["north", "child", 40, "25.00", "fri"]]
    if is_taken(import_workbook(cluster, rows, merged=None if CONTROL else "E2:E3")):
        expect(cluster.device("till").sell(1, {"item": "child"}, codes=True).get("codes"), "the child's pass has no code")


@mark.fixed("outside-5")
def test_a_workbooks_numbers_are_read_as_they_are_shown():
    cluster = Cluster()
    till = cluster.device("till")

    def imports(*row, **formats):
        return is_taken(import_workbook(cluster, [["scope", "item", "stock", "seats", "price"], ["north", *row]], formats))

    if imports("box", None, "101,102,103" if CONTROL else 101_102_103, "70.00", D2="#,##0"):
        expect(result(till.sync().offer(1, {"item": "box", "seats": ["102"]})) == "confirmed", "the seats 101,102,103 became one")
    if imports("00417" if CONTROL else 417, 20, None, "3.75", B2="00000"):
        expect(result(till.sync().offer(2, {"item": "00417"})) == "confirmed", "the item 00417 lost its zeros")
    expect(imports("cup", 20, None, "3.30" if CONTROL else 3.3, E2="0.00"), "a price that a formula made is refused")


@mark.fixed("outside-6")
def test_a_range_of_seats_that_a_spreadsheet_made_a_date_is_refused():
    cluster = Cluster()
    if is_taken(cluster.load(f"scope,item,seats,price\nnorth,balcony,{'1..20' if CONTROL else '20-Jan'},30.00\n")):
        expect(cluster.device("till").sell(1, {"item": "balcony"})["lines"][0]["seats"] != ["20-Jan"], "the seat 20-Jan is sold")


@mark.fixed("outside-7")
def test_a_currency_sign_in_place_of_the_decimal_mark_is_not_dropped():
    cluster = Cluster()
    if is_taken(cluster.load(f"scope;item;stock;price\nnorth;poster;80;{'12,50 €' if CONTROL else '12€50'}\n", "--decimals", 2)):
        total = cluster.device("till").sell(1, {"item": "poster"})["total"]
        expect(total == 1250, f"a poster of 12.50 costs {total}")


@mark.fixed("disks-11")
def test_a_catalog_that_the_old_release_imported_can_be_imported_again():
    cluster = Cluster(binary=OLD)

    def import_all(new_item):
        for number, seats in enumerate(["1A 1B|2A 2B|", "1A 1B||2A 2B", "Su\u0308d1 Su\u0308d2"]):
            yield cluster.load(f'scope,item,stock,seats\nnorth,hall-{number},,"{seats}"\nnorth,{new_item}-{number},50,\n')

    assert all(imported.worked for imported in import_all("cap"))
    if not CONTROL:
        cluster.raise_format()
    for imported in import_all("shirt"):
        expect(*imported)
