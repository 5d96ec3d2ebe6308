"""A far host starts on an empty disk during a region's outage."""

import time

from cases.rig import BEER, CONTROL, NEW, V36, Device, eventually, expect, result, seat, until
from cases.rig.regions import FLAG, REGION_A, SURVIVORS, lose_region, nine_servers, three_regions
from pytest import mark


@mark.fixed("platter-2")
def test_a_release_waits_for_a_parked_sale_that_an_emptied_far_host_has_forgotten() -> None:
    cluster = nine_servers(is_proxied=True)
    cluster.office(arena=["14C"])
    till, other = cluster.device("till"), cluster.device("till", "other")
    till.hold("arena", seats=["14C"])
    till.sync()
    cluster.network.split({*REGION_A, "other", "office"}, {*SURVIVORS, "till"})
    beer = till.sell(1, BEER)
    until(lambda: till.has_receipt(beer["group"]))
    cluster.network.split({*REGION_A, "other", "office"}, {4, 5, "till"}, {6, 7, 8, 9})
    first = till.sell(2, seat("14C"))
    until(lambda: till.has_receipt(first["group"]))
    till.kill()
    cluster.kill(5)
    if not CONTROL:
        cluster.empty_disk(4)
    cluster.network.split()
    until(lambda: cluster.serves(4) and "north" in cluster.leaders(*REGION_A))
    time.sleep(5)
    cluster.must("cluster", "revoke", "north/till")
    cluster.command("cluster", "release", "north/till")
    cluster.command("cluster", "release", "north/till", FLAG)  # This may be refused while server 5 is silent.
    second = eventually(lambda: result(other.offer(3, seat("14C"), wait_ms=3000)) == "confirmed", 10, 1)
    cluster.start(5)
    cluster.wait_until_well()
    until(lambda: first["sale"] in cluster.confirmed(), 1)
    expect(not second, "a seat whose sale had a receipt was listed as unsold and released, and has two buyers")


def broken_sales(reader: Device) -> list[str]:
    books = reader.attempt("audit", site="north", day="fri", detached=True, timeout_ms=5000).get("sales", [])
    return [it["sale"] for it in books if "broken" in (it["order"] or {})]


@mark.fixed("mesa-5")
@mark.parametrize("library", [NEW, V36], ids=["new", "36"])
def test_a_parked_refund_waits_for_its_sale_after_the_far_host_has_lost_its_disk(library: str) -> None:
    cluster, _ = three_regions()
    # The library of format 36 counts for itself how far it has parked, and so leaves a gap.
    desk, west = cluster.device("supervisor", "desk", binary=library), cluster.device("operator", "west", "west")
    desk.ask("watch_orders", day="fri")
    desk.sync()
    time.sleep(3)
    lose_region(cluster)
    first = desk.sell(0, BEER)
    until(lambda: desk.has_receipt(first["group"]))
    cluster.network.split({4, 5, "desk"}, {6, 7, 8, 9, "west"})
    sale, last = desk.sell(1, BEER), desk.sell(2, BEER)
    until(lambda: desk.has_receipt(last["group"]))
    cluster.kill(5)
    if CONTROL:
        cluster.kill(4)
        cluster.start(4)
    else:
        cluster.empty_disk(4)
    cluster.network.split()
    refund = desk.ask("refund", sale=sale["sale"])
    until(lambda: desk.has_receipt(refund["group"]))
    desk.offline()
    cluster.start(*REGION_A)
    until(lambda: cluster.serves(*REGION_A))
    expect(not eventually(lambda: broken_sales(west), 30, 1), "a refund shows without its sale, which is parked on a server that is down")
