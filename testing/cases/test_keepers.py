"""An item has one keeper, whoever creates it."""

from pytest import mark

from cases.rig import CONTROL, Cluster, Device, expect, result, seat, sync, until


def sells(till: Device, label: str) -> bool:
    return result(till.offer(label, seat(label, "hall", scope="tour"), wait_ms=5000)) == "confirmed"


@mark.fixed("two-keepers")
def test_no_seat_sells_twice_after_both_sides_of_a_forced_root_have_created_its_item() -> None:
    cluster = Cluster(is_proxied=True, depot=[4, 5, 6], south=[7, 8, 9], spares=[10, 11])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far", "south")
    hall = {"scope": "tour", "items": [{"item": "hall", "seats": [["1A", "1B"]]}], "timeout_ms": 120_000}
    if not CONTROL:
        cluster.split([1, 2, 4, 5, 6, "near"], [3, 7, 8, 9, 10, 11, "far", "force"])
    near.ask("create_items", **hall)
    assert near.syncs()
    near.sell("1A", seat("1A", "hall", scope="tour"))
    if not CONTROL:
        until(lambda: cluster.command("cluster", "force-seam", "tour", "--accept-selling-twice", *cluster.network.proxy("force")).worked, 1)
    far.ask("create_items", **hall)
    cluster.heal()
    sync(near, far)
    expect(not sells(far, "1A"), "a seat is sold again, although every server has its sale")
    expect(not (sells(near, "1B") and sells(far, "1B")), "a seat is sold twice while all servers are in touch")
