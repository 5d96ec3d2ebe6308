"""A refund gets its receipt from one host of its site and one other server, which are then out of the others' hearing."""

import time

from cases.rig import CONTROL, Cluster, Device, eventually, expect, line, result, sync, until
from pytest import mark

CAP = line("cap", scope="tour")


def refunded_in_a_region_that_is_cut_off() -> tuple[Cluster, Device]:
    """Every scope has a host in each of three regions. Region a loses its uplink, and its desk refunds the tour's one cap."""
    cluster = Cluster(is_proxied=True, tour=[1, 3, 5], north=[2, 4, 6], south=[1, 3, 5], regions="aabbcc")
    office, desk = cluster.device("operator", "office", "south"), cluster.device("supervisor", "desk")
    office.create("cap", 1, "tour")
    sale = desk.sync().sell(1, CAP)["sale"]
    sync(desk, office)
    until(lambda: result(office.offer(2, CAP)) == "sold_out")
    if not CONTROL:
        cluster.split([1, 2, "desk"], [3, 4, 5, 6, "office"])
    refund = until(lambda: desk.attempt("refund", sale=sale).get("group"))
    until(lambda: desk.has_receipt(refund))
    time.sleep(5)  # Far more than a refund's "moment".
    return cluster, office


@mark.fixed("shop-1")
def test_an_item_is_not_sold_out_once_its_refund_has_a_receipt() -> None:
    _, office = refunded_in_a_region_that_is_cut_off()
    expect(not eventually(lambda: result(office.offer(2, CAP)) == "sold_out", 5, 0.5), "a refunded cap is sold out")


@mark.fixed("shop-1")
def test_a_pending_sale_is_not_declined_as_sold_out_after_that_receipt() -> None:
    cluster, office = refunded_in_a_region_that_is_cut_off()
    pending = office.offline().pend(2, CAP)
    office.online()
    eventually(lambda: office.heard("settled", sale=pending), 8)
    cluster.heal()
    expect(result(office.settlement(pending)) != "sold_out", "a pending sale of a refunded cap is declined for good as sold out")
