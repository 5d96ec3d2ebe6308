"""A claim reaches two voters just before they are cut off, and their seam is then forced."""

import time

from cases.rig import CONTROL, Cluster, eventually, expect, until
from pytest import mark


@mark.bug("shop-6", race=True)
def test_no_late_right_reaches_a_till_whose_shift_has_ended() -> None:
    cluster = Cluster(is_proxied=True, tour=[3, 4, 5], south=[3, 4, 5])
    office, van = cluster.device("operator", "office", "south"), cluster.device("supervisor", "van", "south")
    office.create("cap", 50)
    until(lambda: cluster.leaders()["north"] != 3 or cluster.restart(3))
    van.sync().hold("cap", scope="north", count=1)
    van.ask("hand_back")
    van.sync()
    cluster.network.delay_s = dict.fromkeys(cluster.servers, 0.12)
    if not CONTROL:
        van.send("hold", scope="north", item="cap", count=20, wait_ms=100)
    time.sleep(0.2)
    cluster.split({1, 2}, {3, 4, 5, "van", "office", "command"})
    cluster.network.delay_s = {}
    until(lambda: cluster.command("cluster", "force-seam", "north", "--accept-selling-twice", *cluster.network.proxy("command")).worked, 1)
    van.ask("hand_back")
    assert van.syncs()
    van.close()
    cluster.heal()
    time.sleep(5)

    def held() -> int:
        return int(until(lambda: office.attempt("stock", scope="north", item="cap").get("items"))[0]["held"])

    expect(eventually(lambda: not held(), 20), f"the van's shift has ended, and it holds {held()} caps")
