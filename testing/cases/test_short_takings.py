"""A site has a host in each of three regions, and one region is cut off with a till."""

import time

from cases.rig import BEER, CONTROL, Cluster, Device, expect, until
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


@mark.fixed("shop-3")
def test_a_sites_takings_have_every_payment_that_has_a_receipt_or_say_that_they_are_short() -> None:
    _, _, desk = sold_in_a_region_that_is_cut_off()
    takings = desk.ask("takings", day="fri", site="north")
    is_whole = takings["total"] == BEER["price"]
    expect(takings.get("short", False) != is_whole, f"a payment has its receipt, and the site's takings are {takings}")


@mark.fixed("shop-3")
def test_so_do_the_consoles() -> None:
    cluster, _, _ = sold_in_a_region_that_is_cut_off()
    until(lambda: not cluster.console("/api/trade?site=north")["coverage"]["searching"], 1)
    if not CONTROL:
        expect(cluster.console("/api/trade?site=north").get("short") == ["north"], "one side's takings pass for whole")
        cluster.heal()
    until(lambda: cluster.console("/api/trade?site=north").get("short") == [], 1)


@mark.fixed("shop-3")
def test_a_site_with_no_uplink_gets_its_takings() -> None:
    cluster = Cluster(is_proxied=True, north=[4, 5, 6], regions="aaabbb")
    desk = cluster.device("supervisor", "desk")
    cluster.split([1, 2, 3], [4, 5, 6, "desk"])
    desk.sell(1, BEER)
    takings = desk.sync().ask("takings", day="fri", site="north")
    expect((takings["total"], takings.get("short")) == (BEER["price"], True), f"its takings are {takings}")
