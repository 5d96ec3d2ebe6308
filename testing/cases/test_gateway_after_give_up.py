"""A gateway saw its region's last moments, and runs on while that region is given up."""

from cases.rig import BEER, CONTROL, Cluster, Gateway, eventually, expect, until
from pytest import mark

SURVIVORS = range(4, 10)


@mark.fixed("shop-5")
def test_a_gateway_follows_its_site_to_the_new_hosts_within_a_minute() -> None:
    """It reaches only the site's new region. With all regions in reach, the wait depends on which servers it asks first."""
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    shop = Gateway(cluster.address(200), cluster.token("web", "gateway"), cluster.binary)
    shop.stop()
    shop.start(*cluster.network.proxy("web"))
    if not CONTROL:
        cluster.network.split({1, 2, 3, "web"}, SURVIVORS)
    shop.sell(1, BEER)
    until(lambda: shop.call("/v1/status")[1]["synced"])
    if CONTROL:
        cluster.backup()  # It waits until the other regions have all that the gateway has seen.
    cluster.network.allow(lambda caller, server: caller != "web" and (caller in (1, 2, 3)) == (server <= 3))
    cluster.kill(1, 2, 3)
    cluster.network.allow(lambda caller, server: caller != "web")
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))
    cluster.begin("cluster", "give-up-region", "a")
    until(lambda: all(any(it["scope"] == "north" for it in cluster.status(number)["seams"]) for number in (4, 5, 6)))
    cluster.network.allow(lambda caller, server: caller != "web" or server <= 6)
    sale = {"sale": "north/fri/web/2", "lines": [BEER]}
    has_followed = eventually(lambda: shop.call("/v1/sales", sale, "basket-2")[0] == 200, 60)
    expect(has_followed, f"its new hosts serve, and the gateway gives no 200: {shop.call('/v1/status')[1]['waiting_for']}")
