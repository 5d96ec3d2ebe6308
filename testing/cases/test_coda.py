"""The end of a doubt, a reopened item, a gateway on a new disk, what a recovery shows, an exit, a deadline, and prices in workbooks."""

import shutil
import signal
import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, Cluster, expect, line, result, sync, until
from cases.rig.disks import noise
from cases.test_second import import_price


@mark.fixed("coda-2")
def test_a_pending_sale_is_not_declined_as_closed_after_its_item_was_reopened():
    """The sale waits for a third site. In the control the till is not asked for the show while that is closed."""
    cluster = Cluster(is_proxied=True, south=[1, 2, 3], east=[4, 5, 6])
    office, till = cluster.office("south", show=10), cluster.device("supervisor")
    office.create("cap", 10, "east")
    cluster.split({1, 2, 3, "office", "supervisor"}, {4, 5, 6})
    show = line("show", scope="south", admits=True)
    sale = till.pend(1, show, line("cap", scope="east", admits=False))
    office.ask("set_item", scope="south", item="show", closed=True)
    assert office.syncs() and till.syncs()
    assert CONTROL or result(till.offer(2, show)) == "closed"
    office.ask("set_item", scope="south", item="show", closed=False)
    assert office.syncs() and till.syncs() and till.status("pending") == 1
    cluster.heal()
    settled = till.settlement(sale)
    expect(settled.get("reason") != "closed", "the show is open, and the till has synced since, but it declines the sale as closed")


@mark.bug("coda-3")
def test_a_gateways_replacement_repeats_an_answer_at_once_while_its_seam_is_silent():
    """Nothing was ever lost. In the control the gateway keeps its disk."""
    cluster = Cluster(south=[4, 5, 6])
    cluster.office("south", shirt=10)
    gateway = cluster.gateway("operator")

    def withdraw():
        return gateway.call("/v1/stock/withdrawals", {"scope": "south", "item": "shirt", "count": 3}, "note-17")[0]

    assert withdraw() == 200
    gateway.stop()
    if CONTROL:
        gateway.start()
    else:
        shutil.rmtree(gateway.folder)
        gateway = cluster.gateway("operator")
    for number in 4, 5, 6:
        cluster.servers[number].process.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    status = withdraw()
    took_s = time.monotonic() - began
    cluster.kill(4, 5, 6)
    assert status == 200
    expect(took_s < 5, f"an answer that the gateway has took {took_s:.0f} s")


@mark.fixed("coda-4")
def test_stock_is_listed_during_a_recovery_although_an_item_was_once_deleted():
    cluster = Cluster()
    office = cluster.office(cap=5, scarf=3)
    if not CONTROL:
        office.ask("delete_item", item="scarf")
    office.sync().close()
    cluster.restore(cluster.backup())
    listed = cluster.command("status", "stock", "north")
    expect(listed.worked and "cap" in listed.said, listed.said)


@mark.fixed("coda-6")
def test_a_refunded_code_is_void_at_an_exit_although_the_refunding_desk_once_transferred_its_place():
    """The refund crosses an upgrade. In the control the other desk makes both transfers."""
    cluster = Cluster()
    desk, other, gate = cluster.device("supervisor"), cluster.device("supervisor", "other"), cluster.gate()
    desk.ask("watch_orders", day="fri")
    sale = desk.sell(1, ENTRY)["sale"]
    sync(desk, other)
    (other if CONTROL else desk).ask("transfer", sale=sale, to={"name": "Bo"})
    sync(desk, other)
    receipt = other.ask("transfer", sale=sale, to={"name": "Cy"}, codes=True)
    sync(other, desk)
    desk.offline().ask("refund", sale=sale)
    other.ask("upgrade", sale=sale, to=ENTRY | {"item": "vip"})
    sync(desk.online(), other, gate)
    expect((verdict := gate.scan(receipt, exit=True)) == "void", f"a gate that has the refund says {verdict}")


@mark.fixed("coda-7")
def test_a_till_that_is_catching_up_answers_a_sale_of_an_unlisted_item_by_its_deadline():
    """A catalog was imported while it was off, and its link is thin. In the control the item has a listing, which the till has."""
    cluster = Cluster(is_proxied=True)
    office = cluster.office(cap=10)
    if CONTROL:
        office.ask("set_item", item="cap", price=4500)
    office.sync()
    till = cluster.device("till").sync().close()
    rows = (f"north,item{number},unlimited,1.00,{noise(60).encode().hex()[:80]}\n" for number in range(1500))
    cluster.load("scope,item,stock,price,title\n" + "".join(rows)).must()
    office.sync()
    cluster.network.throttle(lambda _, receiver: receiver == "till", 10_000)
    till.open()
    until(lambda: till.status("server"), 0.01)
    began = time.monotonic()
    answer = till.offer(1, line("cap"), wait_ms=1000)
    took_s = time.monotonic() - began
    expect(took_s < 1.7, f"a sale that may wait a second said {result(answer)} after {took_s:.1f} s")


@mark.fixed("coda-8")
@mark.needs("soffice")
@mark.parametrize(("number_format", "kind"), [("[<1000]0.00;#,##0", "xlsx"), ("[$-401]0.00", "ods")], ids=["condition", "arabic"])
def test_a_price_that_its_cell_shows_with_both_decimals_is_imported(number_format, kind):
    """Both show 12.50, the second with the Arabic decimal mark."""
    imported = import_price(12.5, "0.00" if CONTROL else number_format, kind)
    expect(imported.worked, imported.said)


@mark.fixed("coda-8")
@mark.needs("soffice")
@mark.parametrize("kind", ["xlsx", "xls", "ods"])
@mark.parametrize("price", [12.4, 12.5])
def test_a_price_that_is_shown_as_a_fraction_is_imported_only_if_it_equals_that(price, kind):
    """Both show 12 1/2."""
    imported = import_price(price, "# ?/2", kind)
    expect(imported.worked == (price == 12.5), imported.said)


@mark.fixed("coda-6-upgraded")
def test_a_refunded_code_is_void_at_an_exit_although_the_refunding_desk_once_upgraded_its_place():
    """The refund crosses a further upgrade. In the control the other desk makes every change but the refund."""
    cluster = Cluster()
    desk, other, gate = cluster.device("supervisor"), cluster.device("supervisor", "other"), cluster.gate()
    desk.ask("watch_orders", day="fri")
    sale = desk.sell(1, ENTRY)["sale"]
    sync(desk, other)
    (other if CONTROL else desk).ask("upgrade", sale=sale, to=ENTRY | {"item": "plus"})
    sync(desk, other)
    receipt = other.ask("transfer", sale=sale, to={"name": "Cy"}, codes=True)
    sync(other, desk)
    desk.offline().ask("refund", sale=sale)
    other.ask("upgrade", sale=sale, to=ENTRY | {"item": "vip"})
    sync(desk.online(), other, gate)
    expect((verdict := gate.scan(receipt, exit=True)) == "void", f"a gate that has the refund says {verdict}")
