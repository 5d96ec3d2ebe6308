"""What an operator's commands and the console miss: after lost history, before `finalize`, and around erasures and backups."""

import shutil
import subprocess
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, V34, Cluster, eventually, expect, line, result, seat, sync, until
from cases.rig.disks import files_with, noise
from cases.test_minutes import ARENA, copy_disks, put_disks_back
from cases.test_rollcall import ends_by_itself, missing


@mark.fixed("unseen-17")
def test_a_refund_never_shows_without_its_sale_after_lost_history():
    cluster = Cluster()
    office, till, desk = cluster.office(), cluster.device("till"), cluster.device("supervisor")
    copy_disks(cluster)
    sale = till.sync().sell(1, BEER)["sale"]
    sync(till, desk)
    desk.ask("refund", sale=sale)
    desk.sync()
    if not CONTROL:
        till.close()
    put_disks_back(cluster)
    order = f"order/{sale.removeprefix('north/')}/"

    def shown():
        return [row["key"] for row in office.attempt("fetch", prefixes=[order], timeout_ms=5000).get("rows", [])]

    keys = eventually(shown, 120, 0.5)
    expect(not keys or order in keys, f"the refund shows without its sale: {keys}")
    cluster.end_doubt(desk, till if CONTROL else till.open())
    keys = until(shown)
    expect(order in keys and len(keys) > 1, f"after the operator's step, the sale and its refund show as {keys}")


def expect_a_lost_sale_to_keep_its_seat(cluster):
    """The servers' disks go back to before a sale, whose till is off. A gate shows them that history is lost."""
    cluster.office(arena=ARENA).close()
    till, other, gate = cluster.device("till"), cluster.device("till", "other").sync().close(), cluster.gate()
    sync(till, gate)
    copy_disks(cluster)
    till.sync().sell(1, seat("14C"))
    sync(till, gate)
    till.close()
    put_disks_back(cluster)
    until(lambda: cluster.alarm_names("lost_history"))
    time.sleep(5)
    expect(result(other.open().offer(2, seat("14C"))) != "confirmed", "the servers know that history is lost, and sell 14C again")


def upgraded(**layout):
    """A cluster of format 34 that this build has taken over."""
    cluster = Cluster(binary=V34, **layout)
    cluster.raise_format()
    return cluster


@mark.fixed("unseen-18")
def test_lost_history_stops_grants_after_a_raise():
    expect_a_lost_sale_to_keep_its_seat(upgraded())


@mark.fixed("unseen-19")
def test_lost_history_stops_grants_although_a_server_was_once_shut_out():
    cluster = Cluster(spares=[] if CONTROL else [4])
    if not CONTROL:
        cluster.must("cluster", "drain", 4)
        assert "shut out" in cluster.must("cluster", "remove-server", 4)
        cluster.kill(4)
        del cluster.servers[4]
    expect_a_lost_sale_to_keep_its_seat(cluster)


@mark.fixed("unseen-24")
@mark.parametrize("command", ["discard", "release"])
def test_no_command_overlooks_a_sale_on_two_servers_that_are_cut_off_after_a_raise(command):
    cluster = upgraded(is_proxied=True, spares=[4])
    cluster.office(arena=ARENA).close()
    till, operator = cluster.device("till"), cluster.network.proxy("operator")
    till.hold("arena", seats=["14C"])
    till.sync().offline().sell(1, seat("14C"))
    if command == "discard":
        cluster.must("cluster", "revoke", till.id)
        cluster.device("gate").sync()
    cluster.split({1, 2, "operator"}, {3, 4, "till"})
    till.online()
    if command == "discard":
        until(lambda: "1 groups" in cluster.command("cluster", "quarantine", *cluster.network.proxy("till")).said, 1)
        ran = cluster.command("cluster", "discard", till.id, *operator)
    else:
        until(till.delivers)
        cluster.must("cluster", "revoke", till.id, *operator)
        ran = cluster.command("cluster", "release", till.id, "--accept-selling-twice", *operator)
    expect(not ran.worked, f"two servers have the till's sale, and `{command}` says: {ran.said}")


@mark.fixed("unseen-22")
def test_a_released_seat_whose_sale_has_arrived_does_not_sell_after_a_raise():
    cluster = upgraded()
    office, till = cluster.office(arena=ARENA), cluster.device("till")
    till.hold("arena", seats=["14C"])
    sale = till.sync().offline().sell(1, seat("14C"))["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.must("cluster", "release", till.id, "--accept-selling-twice")
    cluster.must("cluster", "reinstate", till.id, "--accept-selling-twice")
    assert till.online().syncs()
    until(lambda: sale in cluster.confirmed())
    eventually(lambda: office.sync().ask("stock", item="arena")["items"][0]["free"] == 2, 10)
    expect(result(office.offer(2, seat("14C"))) != "confirmed", "the books have a sale of 14C, and it is sold again")


@mark.fixed("unseen-26")
@mark.parametrize(("stock", "search"), [("5", "Weekend"), ("unlimited", "pass")], ids=["title", "unlimited"])
def test_the_console_finds_an_item(stock, search):
    cluster = Cluster()
    cluster.load(f"scope,item,stock,price,title\nnorth,cap,5,9.00,Cap\nnorth,pass,{5 if CONTROL else stock},45.00,Weekend ticket\n").must()

    def found(text):
        return [it["item"] for it in cluster.console(f"/api/items?scope=north&search={text}").get("items", [])]

    until(lambda: found("cap"))
    expect(eventually(lambda: "pass" in found("pass" if CONTROL else search), 5), f"a search for {search} does not find the pass")


@mark.fixed("unseen-26")
@mark.parametrize("search", ["", "day"])
def test_the_console_pages_through_every_kind_of_item_once(search):
    cluster = Cluster()
    names = [f"{start}{number:02}" for start in ("day", "night") for number in range(40)]
    lines = (f"north,{name},{5 if index % 3 else 'unlimited'},9.00,Any Day\n" for index, name in enumerate(names))
    cluster.load("scope,item,stock,price,title\n" + "".join(lines)).must()

    def listed(after=""):
        page = cluster.console(f"/api/items?scope=north&search={search}{after}")
        return [it["item"] for it in page.get("items", [])] + (listed(f"&after={page['next']}") if page.get("next") else [])

    expect(eventually(lambda: listed() == names, 10), f"the pages have {listed()}")
    expect(cluster.console("/api/item?scope=north&item=day00").get("unlimited"), "an unlimited item has no page")
    expect("unlimited" in cluster.command("status", "stock", "north", "day00").said, "`status` shows it as out of stock")


def sell_and_erase(cluster, till, name):
    """The sale is pending at first, except in the control."""
    basket = {"customer": {"name": name}}
    if CONTROL:
        sale = till.sell(1, line("cap"), **basket)["sale"]
    else:
        sale = till.offline().pend(1, line("cap"), **basket)
        assert result(till.online().settlement(sale)) == "confirmed"
    till.sync().offline()
    cluster.must("erase", sale)
    return sale


@mark.fixed("unseen-27")
@mark.needs("zstd")
def test_a_partial_backup_lacks_the_erased_buyer_of_a_sale_that_had_been_pending():
    cluster, name = Cluster(is_proxied=True, south=[4, 5, 6], regions="aaabbb"), noise(24)
    cluster.office("south", cap=5)
    till = cluster.device("till", home="south")
    cluster.backup()
    sell_and_erase(cluster, till, name)
    cluster.split({1, 2, 3}, {4, 5, 6})
    assert "PARTIAL" in cluster.must("backup", "later.backup", "--partial", "--side-of", 1)
    _, frames = Path("later.backup").read_bytes().split(b"\n", 1)
    contents = subprocess.run(["zstd", "--decompress"], input=frames, capture_output=True, check=True).stdout
    expect(name.encode() not in contents, "a backup from after the erasure has the buyer's name")


@mark.fixed("unseen-28")
def test_servers_do_not_log_again_the_erased_buyer_of_a_sale_that_had_been_pending():
    cluster, name = Cluster(), noise(24)
    cluster.office(cap=5)
    till, backup = cluster.device("till"), cluster.backup()
    sale = sell_and_erase(cluster, till, name)
    cluster.restore(backup)
    assert not till.online().sync().order(sale)["customer"]

    def holders():
        return [file for server in cluster.servers.values() for file in files_with(name, server.data)]

    expect(eventually(lambda: not holders(), 30, 2), f"the name is back in {holders()}")


@mark.bug("unseen-30")
def test_an_import_that_only_repeated_prices_needs_no_flag():
    cluster, catalog = Cluster(), "scope,item,stock,price\nnorth,camping,10,45.00\n"
    cluster.device("till")
    cluster.load(catalog).must()
    backup = cluster.backup()
    if not CONTROL:
        cluster.load(catalog).must()
    cluster.restore(backup)
    expect(ends_by_itself(cluster), f"nothing is lost, and the recovery waits for {missing(cluster)}")


@mark.bug("unseen-31")
def test_a_deleted_item_and_a_new_one_are_created_together_in_a_stock_scope():
    cluster = Cluster() if CONTROL else Cluster(depot=[1, 2, 3])
    office = cluster.office("tour", cap=100)
    office.ask("delete_item", scope="tour", item="cap")
    answer = office.sync().attempt("create_items", scope="tour", items=[{"item": "cap", "count": 100}, {"item": "shirt", "count": 100}])
    expect(answer == {}, str(answer))


@mark.bug("K72")
def test_a_till_whose_enrolment_is_lost_before_its_server_is_shut_out_needs_no_operator():
    cluster = Cluster(is_proxied=True, spares=[4])
    backup, old = cluster.backup(), shutil.copytree(cluster.folder, Path("old").resolve())
    cluster.network.allow(lambda caller, server: caller != "till" or server == (1 if CONTROL else 3))
    till = cluster.device("till")
    till.sync().offline().sell(1, BEER)
    cluster.folder = old
    cluster.restore(backup)
    cluster.kill(3)
    assert "is shut out" in cluster.must("cluster", "replace", 3)
    cluster.network.split()
    till.online()
    until(lambda: till.status("barred") or till.delivers(1))
    expect(not till.status("barred"), f"an honest till is {till.status('barred')}")
