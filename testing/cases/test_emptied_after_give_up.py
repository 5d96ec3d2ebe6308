"""A server starts on an empty disk after a region was given up."""

import time

from cases.rig import CONTROL, expect, line, result, until
from cases.rig.regions import FLAG, GIVE_UP, REGION_A, SURVIVORS, keep_the_founding_file, nine_servers, within
from pytest import mark


@mark.fixed("platter-4")
def test_an_emptied_server_takes_nothing_from_servers_that_were_shut_out() -> None:
    cluster = nine_servers(is_proxied=True)
    keep_the_founding_file(cluster)
    office = cluster.office(lawn=10)
    delivery = {"scope": "north", "items": [{"item": "lawn", "count": 5}]}
    cluster.network.split({*REGION_A, "office"}, SURVIVORS)
    office.ask("add_stock", **delivery)
    office.sync()
    cluster.kill(*REGION_A)
    cluster.network.split()
    until(lambda: within(60, cluster, *GIVE_UP).worked, 1)
    cluster.must("release-frozen", FLAG)
    assert office.syncs()
    office.ask("add_stock", **delivery)  # The first was lost with the region.
    till = cluster.device("till")
    # The region's power comes back, and for some seconds the emptied server reaches only that.
    cluster.kill(9)
    cluster.network.split({*REGION_A, 9}, {4, 5, 6, 7, 8, "till", "office"})
    cluster.start(*REGION_A, 9)
    if not CONTROL:
        cluster.empty_disk(9)
    time.sleep(6)
    cluster.kill(*REGION_A)
    cluster.network.split()
    cluster.wait_until_well(*SURVIVORS)
    time.sleep(3)
    sold = sum(result(till.offer(id, line("lawn"), wait_ms=3000)) == "confirmed" for id in range(21))
    expect(sold <= 15, f"{sold} units are sold of a stock of 15, since the lost history has come back")
