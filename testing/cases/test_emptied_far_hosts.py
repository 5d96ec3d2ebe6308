"""A far host starts on an empty disk during a region's outage."""

import time

from cases.rig import BEER, CONTROL, eventually, expect, result, seat, until
from cases.rig.regions import FLAG, REGION_A, SURVIVORS, nine_servers
from pytest import mark


@mark.bug("platter-2")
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
