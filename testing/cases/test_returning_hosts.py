"""A region comes back in steps."""

import time

from pytest import mark

from cases.rig import BEER, CONTROL, eventually, expect, until

from cases.rig.regions import REGION_A, SURVIVORS, lose_region, three_regions


@mark.bug("mesa-10")
def test_a_host_that_returns_alone_does_not_end_the_far_receipts() -> None:
    cluster, till = three_regions()
    cluster.kill(3)
    time.sleep(3)
    cluster.network.split({*REGION_A, "till"}, SURVIVORS)
    till.sell(1, BEER)
    assert till.syncs()
    lose_region(cluster, 1, 2)
    parked = till.sell(2, BEER)
    until(lambda: till.has_receipt(parked["group"]))
    if not CONTROL:
        cluster.start(3)
        until(lambda: cluster.serves(3))
    time.sleep(5)
    sale = till.sell(3, BEER)
    expect(eventually(lambda: till.has_receipt(sale["group"]), 60), f"no receipt: the till waits for {till.status('waiting_for')}")
