"""A site has a host in each of three regions, and one region goes down."""

import time

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect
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


@mark.bug("shop-4")
def test_a_till_gets_receipts_from_the_two_hosts_that_are_left() -> None:
    cluster, till, _ = sold_in_a_region_that_is_cut_off()
    cluster.kill(1, 2)
    cluster.network.split()
    sale = till.sell(2, BEER)
    expect(eventually(lambda: till.has_receipt(sale["group"]), 45), f"two hosts serve, and the till waits for {till.status('waiting_for')}")


@mark.bug("shop-4")
def test_it_does_so_too_if_a_far_region_only_loses_power() -> None:
    """No link is ever cut. The regions are joined by a slow one, so the till's last cut is still on its way."""
    def is_between_regions(sender: int | str, receiver: int | str) -> bool:
        return isinstance(sender, int) and isinstance(receiver, int) and (sender <= 2) != (receiver <= 2)

    cluster = Cluster(is_proxied=True, tour=[1, 3, 5], north=[2, 4, 6], regions="aabbcc")
    cluster.network.allow(lambda caller, server: caller != "till" or server == 2)
    till = cluster.device("till")
    till.ask("watch", prefix="order/")
    if not CONTROL:
        cluster.network.throttle(is_between_regions, 15_000)
    for id in range(150):
        till.sell(id, BEER)
        time.sleep(0.01)
    if CONTROL:
        time.sleep(3)  # The other regions get all that the till has seen.
    cluster.kill(1, 2)
    cluster.network.allow(lambda caller, server: caller not in (1, 2) and server > 2)
    sale = till.sell("last", BEER)
    expect(eventually(lambda: till.has_receipt(sale["group"]), 45), f"two hosts serve, and the till waits for {till.status('waiting_for')}")
