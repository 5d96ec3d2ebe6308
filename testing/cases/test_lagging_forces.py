"""A seam is forced by a server that is behind the other members."""

import time

from cases.rig import CONTROL, Cluster, Device, eventually, expect, result, seat, sync, until
from cases.rig.disks import noise
from cases.rig.network import Node
from pytest import mark

FORCE = ("cluster", "force-seam", "--accept-selling-twice")


def sells(till: Device, label: str) -> bool:
    return result(till.offer(label, seat(label, "hall", scope="tour"), wait_ms=10_000)) == "confirmed"


@mark.fixed("pager-3")
def test_an_item_has_one_keeper_although_the_server_that_forces_the_root_is_behind() -> None:
    cluster = Cluster(is_proxied=True, north=[3, 4, 5], depot=[6, 7, 8], spares=[9])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far")
    request = {"scope": "tour", "items": [{"item": "hall", "seats": [["1A", "1B", "1C"]]}], "timeout_ms": 120_000}

    dark = {6, 7, 8}

    def allows(caller: Node, server: Node) -> bool:
        if (caller in dark) != (server in dark):
            return False
        if isinstance(caller, int):
            return 3 not in (caller, server) or not {1, 2} & {caller, server}
        return (server == 3) == (caller in ("far", "force"))

    # The stock scope is cut off. The root's third voter has lost the other two, and hears the rest over a slow link.
    cluster.network.allow(allows)
    time.sleep(8)  # The others give them up.
    if not CONTROL:
        cluster.network.throttle(lambda sender, receiver: isinstance(sender, int) and receiver == 3, 400_000)
    for number in range(300):
        near.put(f"photo/{number}", noise(100_000))
    assert near.syncs()
    near.ask("create_items", **request)
    assert near.syncs()
    assert sells(near, "1A")
    assert near.syncs()

    # The other two voters die, and the stock scope returns. The operator forces the root, and repeats the last change to stock.
    cluster.kill(1, 2)
    dark.clear()
    until(lambda: cluster.serves(6, 7, 8))
    force = (*FORCE, "tour", "--no-wait", *cluster.network.proxy("force"))

    def is_forced() -> bool:
        """An order that got no answer in time may go through all the same. With two voters dead, nothing else lets server 3 lead."""
        ran = cluster.command(*force)
        return ran.worked or "server 3 leads it" in ran.said

    if not eventually(is_forced, 20, 1):
        cluster.network.throttle(lambda sender, receiver: False, 1)  # It waits for the backlog.
        until(is_forced, 1)
    until(lambda: "tour" in cluster.leaders(3))
    far.ask("create_items", **request)
    sells(far, "1C")

    cluster.network.throttle(lambda sender, receiver: False, 1)
    cluster.network.split()
    cluster.start(1, 2)
    cluster.wait_until_well()
    sync(near, far)
    expect(not sells(far, "1A"), "a seat is sold again, although every server has its sale")
    expect(not (sells(near, "1B") and sells(far, "1B")), "a seat is sold twice while all servers are in touch")
