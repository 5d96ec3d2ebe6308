"""What a give-up freezes, when a surviving seam has a decision that only the lost region has seen."""

import threading
import time
from collections.abc import Callable
from itertools import count

from cases.rig import CONTROL, Cluster, Device, eventually, expect, line, result, until
from cases.rig.regions import FLAG, GIVE_UP, REGION_A, SURVIVORS, three_regions, within
from pytest import mark, skip

STOCK = 1000


def buy_all(till: Device, item: str) -> int:
    """Sells for as long as it gets anything."""
    sold, ids = 0, count()
    for size in (100, 10, 1):
        while result(till.offer(f"{item}-{next(ids)}", line(item, scope="tour", count=size), wait_ms=5000)) == "confirmed":
            sold += size
    return sold


def fail_uplink(cluster: Cluster, ask: Callable[[], object]) -> threading.Event:
    """Nothing enters the region for 0.4 s, in which a till asks for stock. From then on nothing leaves it."""
    inward, outward = threading.Event(), threading.Event()
    outward.set()

    def hold(sender: object, receiver: object) -> bool:
        if sender in SURVIVORS and receiver in REGION_A:
            inward.wait()
        elif sender in REGION_A and receiver in SURVIVORS:
            outward.wait()
        return False

    cluster.network.is_thin = hold
    ask()
    time.sleep(0.4)
    outward.clear()
    time.sleep(0.05)
    inward.set()
    return outward


@mark.fixed("mesa-4")
@mark.parametrize("fault", ["link", "restart"])
def test_a_deal_that_a_surviving_seam_tells_of_late_is_not_sold_twice(fault: str) -> None:
    cluster, till = three_regions(depot=[1, 5, 8])
    office = cluster.device("operator", "office", "south")
    other = cluster.device("till", "other", "south")
    office.create("cap", STOCK, "tour")
    restarts = fault == "restart" and not CONTROL
    if restarts:
        cluster.kill(5)
    elif not CONTROL:
        cluster.network.allow(lambda caller, server: {caller, server} != {5, 8})
    until(lambda: cluster.leaders(1, 8).get("depot"))
    time.sleep(4)
    uplink = fail_uplink(cluster, lambda: till.send("prepare", items=[{"scope": "tour", "item": "cap", "per_hour": 450}], hours=1))
    eventually(lambda: till.held("cap") >= 300, 8)
    first = till.offline().held("cap")
    till.sell(1, line("cap", scope="tour", count=first), wait_ms=0)
    cluster.kill(*REGION_A)
    cluster.network.reset(lambda *link: True)
    uplink.set()
    cluster.network.is_thin = lambda sender, receiver: False
    if restarts:
        cluster.start(5)
    until(lambda: "tour" in cluster.leaders(*SURVIVORS) and cluster.serves(*SURVIVORS))
    until(lambda: "is given up" in within(60, cluster, *GIVE_UP).said)  # It may wait for the depot's leader.
    cluster.network.split()
    if restarts:
        cluster.must("cluster", "vouch", 5, FLAG)  # It is true: that disk was never touched.
    until(lambda: "depot" in cluster.leaders(*SURVIVORS))
    time.sleep(3)
    second = buy_all(other, "cap")
    expect(first + second <= STOCK, f"{first} and {second} caps of {STOCK} are confirmed, although nothing was released")


@mark.fixed("mesa-4")
def test_units_that_a_surviving_site_gave_back_to_a_lost_keeper_are_not_sold_twice() -> None:
    cluster, till = three_regions(depot=[1, 2, 3], south=[1, 5, 8], spares=[4])
    office, other = cluster.device("operator", "office", "west"), cluster.device("till", "other", "west")
    office.create("cap", STOCK, "tour")
    if not CONTROL:
        cluster.network.allow(lambda caller, server: {caller, server} != {5, 8})
    until(lambda: cluster.leaders(1, 8).get("south"))
    time.sleep(4)
    uplink = fail_uplink(cluster, lambda: till.send("hold", scope="tour", item="cap", count=STOCK, wait_ms=8000))
    first = eventually(lambda: till.held("cap"), 10)
    if not first:
        skip("the sites did not give their slices back in time")
    till.offline().sell(1, line("cap", scope="tour", count=first), wait_ms=0)
    cluster.kill(*REGION_A)
    cluster.network.reset(lambda *link: True)
    uplink.set()
    cluster.network.is_thin = lambda sender, receiver: False
    until(lambda: "tour" in cluster.leaders(*SURVIVORS) and cluster.serves(*SURVIVORS))
    until(lambda: "is given up" in within(60, cluster, *GIVE_UP).said)  # It may wait for south's leader.
    cluster.network.split()
    until(lambda: "south" in cluster.leaders(*SURVIVORS))
    time.sleep(3)
    second = buy_all(other, "cap")
    expect(first + second <= STOCK, f"{first} and {second} caps of {STOCK} are confirmed, although nothing was released")
