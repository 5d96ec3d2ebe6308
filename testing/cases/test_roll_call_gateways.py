"""A gateway answers the roll call."""

import time

from cases.rig import BEER, CONTROL, eventually, expect
from cases.rig.regions import GIVE_UP, REGION_A, SURVIVORS, lose_region, three_regions
from pytest import mark


@mark.fixed("far-11", race=True)
def test_a_gateway_that_runs_and_saw_the_last_moments_is_not_listed_as_absent() -> None:
    cluster, till = three_regions()
    gateway = cluster.gateway()
    if not CONTROL:
        cluster.network.split({*REGION_A, "till"}, SURVIVORS)
        gateway.sell(1, BEER)
        time.sleep(1)  # The cut follows the receipt.
    lose_region(cluster)
    gateway.sell(2, BEER)
    # It asks the other servers for the way in turn, so the three that are about to be its hosts come next.
    eventually(lambda: "left server 9" in str(gateway.call("/v1/status")[1].get("last_error")), 45, 0.01)
    said = cluster.command(*GIVE_UP).said
    expect("north/web" not in said, "a gateway that reaches every server is said not to have called, and the flag is advised")
    assert till.syncs()
