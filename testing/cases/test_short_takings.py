"""A site has a host in each of three regions, and one region is cut off with a till."""

import time

from cases.rig import BEER, CONTROL, Cluster, Device, expect
from pytest import mark


def sold_in_a_region_that_is_cut_off() -> tuple[Cluster, Device, Device]:
    cluster = Cluster(is_proxied=True, tour=[1, 3, 5], north=[2, 4, 6], regions="aabbcc")
    till, desk = cluster.device("till"), cluster.device("supervisor", "desk")
    if not CONTROL:
        cluster.split([1, 2, "till"], [3, 4, 5, 6, "desk"])
    till.sell(1, BEER)
    assert till.syncs()
    time.sleep(5)
    return cluster, till, desk


@mark.bug("shop-3")
def test_a_sites_takings_have_every_payment_that_has_a_receipt_or_fail() -> None:
    _, _, desk = sold_in_a_region_that_is_cut_off()
    takings = desk.attempt("takings", day="fri", site="north")
    is_told = "error" in takings or any(word in takings for word in ("missing", "partial", "short"))
    expect(is_told or takings["total"] == BEER["price"], f"a payment has its receipt, and the site's takings are {takings.get('total')}")
