"""Servers are replaced while a region is down."""

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, line, result, until
from cases.rig.regions import BOUNDED_LOGS, FLAG, REGION_A, SURVIVORS, keepers, nine_servers, trade_until_the_floor_rises, within
from pytest import mark


@mark.fixed("platter-1")
def test_a_site_and_its_parked_sale_outlive_one_disk_after_a_far_host_was_replaced() -> None:
    cluster = nine_servers(spares=[10], regions="aaabbbcccb", tuning=BOUNDED_LOGS)
    till, west = cluster.device("till"), cluster.device("member", "west", "west")
    cluster.kill(*REGION_A)
    sale = till.sell(1, BEER)
    until(lambda: till.has_receipt(sale["group"]))
    till.kill()
    trade_until_the_floor_rises(cluster, west)
    assert keepers(cluster, "north") == {4, 5}
    running = [*SURVIVORS, 10]
    if not CONTROL and "Server 4 is shut out" in within(60, cluster, "cluster", "replace", 4).said:
        cluster.kill(4)
        running.remove(4)
    eventually(lambda: len(keepers(cluster, "north")) > 1, 10)
    until(lambda: all(cluster.status(number).get("repaired") for number in running))
    cluster.empty_disk(5)
    cluster.start(*REGION_A)
    is_back = eventually(lambda: "north" in cluster.leaders(*REGION_A), 45, 1)
    cluster.command("cluster", "show")
    expect(is_back, "the region is back with all its disks, and no server has north any more")
    expect(sale["sale"] in cluster.confirmed(), "a sale with a far host's receipt is lost")


@mark.fixed("platter-3")
def test_a_till_still_gets_receipts_after_a_dead_host_is_replaced_during_an_outage() -> None:
    cluster = nine_servers(is_proxied=True)
    till = cluster.device("till")
    cluster.network.split({*REGION_A, "till"}, SURVIVORS)
    till.sell(1, BEER)
    till.sync()
    cluster.kill(*REGION_A)
    cluster.network.split()
    parked = till.sell(2, BEER)
    until(lambda: till.has_receipt(parked["group"]))
    if not CONTROL:
        within(15, cluster, "cluster", "replace", 2)  # This may be refused, or wait for the region.
    sale = till.sell(3, BEER)
    expect(eventually(lambda: till.has_receipt(sale["group"]), 45), f"the till's receipts stop: it waits for {till.status('waiting_for')}")


@mark.fixed("ridge-1")
def test_three_dead_hosts_are_replaced_once_their_seam_is_forced() -> None:
    """With two regions, none can be given up."""
    cluster = Cluster(regions="aaabbbb", tour=[4, 5, 6], spares=[7])
    office = cluster.office(cap=5)
    first = office.sell(1, line("cap"))["sale"]
    until(lambda: first in cluster.confirmed())
    dead = (1, 2) if CONTROL else REGION_A
    cluster.kill(*dead)
    until(lambda: cluster.command("cluster", "force-seam", "north", FLAG).worked, 1)
    for number in dead:
        expect(within(90, cluster, "cluster", "replace", number).worked, f"server {number} cannot be replaced")
    expect(office.syncs() and result(office.offer(2, line("cap"))) == "confirmed", "the site does not sell again")
    assert first in cluster.confirmed()
