"""Earlier fixes, each met by a slightly different route."""

import os
import shutil
import time
from pathlib import Path

import openpyxl
from pytest import mark, param

from cases.rig import BEER, CONTROL, Cluster, Device, expect, result, run, sync, until


@mark.parametrize("scope", [param("north", marks=mark.fixed("second-1-unheard")), param("south", marks=mark.fixed("second-1"))])
def test_a_restored_till_that_is_catching_up_only_delays_a_sale_with_no_stock_limit(scope):
    """The home's item is listed after the till's copy. The other site's is listed before, and the till has sold it.

    In the control the line says that it is unlimited.
    """
    cluster = Cluster(is_proxied=True, south=[1, 2, 3])
    catalog, beer = f"scope,item,stock,price\n{scope},beer,unlimited,5.00\n", {"scope": scope, "item": "beer", "price": 500}
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor", "desk")
    till.ask("watch_orders", day="fri", events=False)
    if scope == "south":
        cluster.load(catalog).must()
        till.sync().sell(1, beer)
    shutil.copytree(till.sync().close().folder, "copy")
    if scope == "north":
        cluster.load(catalog).must()
    till.open().sync().sell(2, beer)
    till.sync().close()
    desk.pipeline({"op": "note", "sale": f"north/fri/bar/{id}", "text": os.urandom(500).hex()} for id in range(500))
    desk.sync()
    shutil.rmtree(till.folder)
    shutil.copytree("copy", till.folder)
    cluster.network.throttle(lambda _, receiver: receiver == "till", 50_000)
    till.open()
    until(lambda: till.status("server"))
    answer = till.offer(3, beer | ({"unlimited": True} if CONTROL else {}), wait_ms=2000)
    expect(result(answer) == "confirmed", f"a new sale of an item that is listed as unlimited gets {answer}")


def snapshot_servers(cluster):
    cluster.kill()
    for server in cluster.servers.values():
        shutil.copytree(server.data, f"{server.data}.old")
    cluster.restart()


def put_servers_back(cluster):
    cluster.kill()
    for server in cluster.servers.values():
        shutil.rmtree(server.data)
        shutil.move(f"{server.data}.old", server.data)
    cluster.restart()


@mark.fixed("second-3")
def test_a_gateways_replacement_confirms_no_withdrawal_that_lost_history_took():
    """The first gateway brings its answer back, and then loses its disk. In the control it keeps that."""
    cluster = Cluster()
    office, gateway = cluster.office(shirt=10), cluster.gateway("operator")

    def withdraw():
        return gateway.call("/v1/stock/withdrawals", {"item": "shirt", "count": 6}, "note-17")[0]

    snapshot_servers(cluster)
    until(lambda: withdraw() == 200, 1)
    office.sync()
    put_servers_back(cluster)
    cluster.end_doubt(office)
    until(lambda: office.syncs() and "note-17" in str(office.attempt("fetch", prefixes=["gateway/"])), 1)
    gateway.stop()
    if CONTROL:
        gateway.start()
    else:
        shutil.rmtree(gateway.folder)
        gateway = cluster.gateway("operator")
    until(lambda: withdraw() == 200, 1)
    stock = office.sync().ask("stock", item="shirt")["items"][0]["stock"]
    expect(stock == 4, f"the gateway says again that it withdrew 6 of 10 shirts, and {stock} are on sale")


def import_price(price, number_format, kind):
    """Has LibreOffice save the workbook."""
    cluster, book = Cluster(), openpyxl.Workbook()
    sheet = book.create_sheet("items")
    sheet.append(["scope", "item", "stock", "price"])
    sheet.append(["north", "cabin", 20, price])
    sheet["D2"].number_format = number_format
    book.save("catalog.xlsx")
    profile = f"-env:UserInstallation={Path('profile').resolve().as_uri()}"
    run("soffice", profile, "--headless", "--convert-to", kind, "--outdir", "saved", "catalog.xlsx").must()
    return cluster.load_file(f"saved/catalog.{kind}", "--decimals", 2)


@mark.fixed("second-4")
@mark.needs("soffice")
@mark.parametrize("number_format", ["[$-807]#,##0.00", '0.00" / 2 days"'], ids=["swiss", "suffix"])
def test_a_price_that_an_ods_cell_shows_in_full_is_imported(number_format):
    """The Swiss format shows 1'250.00."""
    imported = import_price(1250, "#,##0.00" if CONTROL else number_format, "ods")
    expect(imported.worked, imported.said)


@mark.fixed("second-5")
@mark.needs("soffice")
@mark.parametrize("cell", [(12345, "0.00E+00", "xlsx"), (12.5, "[<10]0.00;0", "xlsx"), (45000, "#,##0,", "ods")])
def test_a_price_that_a_rare_format_shows_as_another_number_is_refused(cell):
    """They show 1.23E+04, 13 and 45."""
    price, number_format, kind = cell
    imported = import_price(price, "0%" if CONTROL else number_format, kind)
    expect(not imported.worked, imported.said)


@mark.fixed("second-6")
def test_a_till_does_not_take_a_namesake_that_enrolled_just_after_it_for_replaced():
    """Both enrol within one second. The control leaves two between them."""
    cluster = Cluster()
    tokens = [cluster.token("till", "supervisor") for _ in range(2)]
    time.sleep(1 - time.time() % 1)
    first = Device("first").open("--token", tokens[0])
    time.sleep(2 if CONTROL else 0)
    later = Device("later").open("--token", tokens[1])
    sync(first, later)
    sale = later.offline().ask("reserve", sale="north/fri/main/1", lines=[BEER])["sale"]
    later.ask("confirm", sale=sale)
    error = first.attempt("confirm", sale=sale)["error"]
    expect(error["code"] == "unavailable", f"of a sale that stands, it says {error}")
