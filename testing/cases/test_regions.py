"""All the servers of one region are down, or lost."""

from cases.rig import BEER, Cluster, Device, eventually, expect, seat


def three_regions() -> tuple[Cluster, Device]:
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    office = cluster.device("operator")
    office.create("arena", ["14C", "14D"])
    office.close()
    cluster.must("cluster", "revoke", "north/operator")
    return cluster, cluster.device("till")


def test_a_till_gets_receipts_while_its_region_is_down_and_its_sales_outlive_it():
    cluster, till = three_regions()
    sales = [till.sell(1, seat("14C"))]
    cluster.kill(1, 2, 3)
    sales += [till.sell(id, BEER) for id in range(2, 12)]
    expect(eventually(lambda: till.has_receipt(sales[-1]["group"]), 60), "the till gets no receipt")
    till.kill()
    cluster.start(1, 2, 3)
    cluster.wait_until_well()
    expect(cluster.confirmed() == {sale["sale"] for sale in sales}, "a received sale is lost")
