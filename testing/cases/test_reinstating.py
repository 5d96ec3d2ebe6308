"""A found till is reinstated after its units were released."""

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, result, seat, sync, until
from cases.rig.disks import noise


@mark.fixed("pager-1")
def test_a_reinstated_till_sells_no_released_seat_although_its_host_is_behind() -> None:
    cluster = Cluster(is_proxied=True)
    office, other, till = cluster.office(arena=["14C"]), cluster.device("till", "other"), cluster.device("operator", "till")
    till.hold("arena", seats=["14C"])
    sync(till, office, other)

    # The till uses a host that leads no seam, and everybody else the other two.
    slow = max({1, 2, 3} - set(cluster.leaders().values()))
    cluster.network.allow(lambda caller, server: isinstance(caller, int) or (server == slow) == (caller == "till"))
    proxy = cluster.network.proxy("operator")
    cluster.must("cluster", "revoke", "north/till", *proxy)
    until(lambda: till.status("barred") == "revoked")
    assert result(till.offer("barred", seat("14C"), wait_ms=0)) != "confirmed"

    # That host falls behind on a slow link.
    if not CONTROL:
        cluster.network.throttle(lambda sender, receiver: isinstance(sender, int) and receiver == slow, 60_000)
    for number in range(40):
        office.put(f"photo/{number}", noise(100_000))
    assert office.syncs()

    # The till is found with its seat unsold, so the release is true.
    until(lambda: cluster.command("cluster", "release", "north/till", "--accept-selling-twice", *proxy).worked, 1)
    until(lambda: result(other.offer("first", seat("14C"))) == "confirmed", 1)
    assert other.syncs()
    cluster.must("cluster", "reinstate", "north/till", *proxy)
    until(lambda: not till.status("barred"))

    is_sold_again = eventually(lambda: result(till.offer("second", seat("14C"), wait_ms=0)) == "confirmed", 20, 0.5)
    expect(not is_sold_again, "seat 14C is confirmed at two tills")
