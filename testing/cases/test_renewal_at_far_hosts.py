"""A till's certificate, while it gets receipts from its far host."""

import time

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, until
from pytest import mark


def three_regions(**hosts: list[int]) -> Cluster:
    return Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc", **hosts)


@mark.fixed("badge-4")
def test_a_till_that_stays_in_touch_with_its_far_host_does_not_expire() -> None:
    cluster = three_regions()
    cluster.must("cluster", "certificate-life", 30)
    till = cluster.device("till")
    cluster.backup()  # It waits until the far host has the enrolment.
    if not CONTROL:
        cluster.kill(1, 2, 3)
    for id in range(12):
        sale = till.sell(id, BEER)
        expect(eventually(lambda: till.has_receipt(sale["group"]), 40), "the till has stopped getting receipts")  # noqa: B023
        time.sleep(3)
    if not CONTROL:
        cluster.start(1, 2, 3)
    cluster.wait_until_well()
    until(lambda: till.status("barred") or till.status("server"))
    expect(not till.status("barred"), "a till that had a receipt every few seconds has expired")
