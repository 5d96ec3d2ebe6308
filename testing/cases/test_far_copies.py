"""The copies of a scope that are kept outside its region."""

import time

from cases.rig import BEER, CONTROL, eventually, expect, result, seat, until
from cases.rig.disks import noise
from cases.rig.regions import (
    FLAG,
    GIVE_UP,
    REGION_A,
    SHORT_LOGS,
    SURVIVORS,
    keepers,
    lose_region,
    outlast_the_logs,
    prune_logs,
    three_regions,
    within,
)
from pytest import mark


@mark.fixed("far-2")
def test_a_site_goes_on_selling_and_syncing_after_its_uplink_was_back_for_a_moment() -> None:
    cluster, till = three_regions(tuning={**SHORT_LOGS, "log_bytes_max": 600_000})
    desk, site = outlast_the_logs(cluster)
    till.sell(1, seat("14C"))
    assert till.syncs()
    if not CONTROL:
        # The link is too thin to carry north three times in these seconds.
        cluster.network.throttle(lambda sender, receiver: sender in SURVIVORS and receiver in REGION_A, 100_000)
        cluster.network.split()
        eventually(lambda: keepers(cluster, "north").isdisjoint(REGION_A), 12)
        cluster.network.split(site, {*SURVIVORS, "west"})
    is_sold = eventually(lambda: result(till.offer(2, seat("14D"), wait_ms=5000)) == "confirmed", 40, 1)
    expect(is_sold and till.syncs(20) and desk.syncs(20), "the site's three hosts run, and its tills can neither sell a free seat nor sync")


@mark.fixed("far-3")
def test_a_parked_sale_outlives_its_region_its_till_and_one_disk() -> None:
    cluster, till = three_regions(tuning=SHORT_LOGS)
    prune_logs(cluster)
    lose_region(cluster)
    sale = till.sell(1, BEER)
    until(lambda: till.has_receipt(sale["group"]))
    till.kill()
    time.sleep(5)
    if not CONTROL:
        cluster.empty_disk(4)
    until(lambda: cluster.serves(4))
    expect(eventually(lambda: within(60, cluster, *GIVE_UP, FLAG).worked, 30, 2), "the region cannot be given up: no server has north")
    expect(eventually(lambda: sale["sale"] in cluster.confirmed(), 60, 1), "a sale with a far host's receipt is lost")


@mark.fixed("far-7")
def test_a_region_can_be_given_up_just_after_its_far_host_has_changed() -> None:
    # North takes about 40 s to copy.
    cluster, till = three_regions(tuning={**SHORT_LOGS, "copy_bytes_per_s": 50_000, "page_bytes": 20_000})
    van = cluster.device("member", "van")
    for number in range(200):
        van.put(f"photo/{number}", noise(10_000))
    assert van.syncs()
    prune_logs(cluster)
    assert keepers(cluster, "north") >= {1, 2, 3, 4}
    # Region `ab` comes next after `a` by name, and `d` does not.
    cluster.must("cluster", "add-server", 10, "--address", cluster.address(10), "--region", "d" if CONTROL else "ab", "--no-wait")
    cluster.add(10)
    until(lambda: cluster.serves(10) and 10 in keepers(cluster, "tour"))
    eventually(lambda: van.put("tick") and keepers(cluster, "north") == {1, 2, 3}, 10)
    lose_region(cluster)
    expect(eventually(lambda: "is given up" in within(30, cluster, *GIVE_UP).said, 70, 5), "no server outside the region has north")
    assert till.syncs()
