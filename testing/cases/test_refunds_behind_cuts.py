"""A refund has its receipt, and cannot reach its item's seam, although most of its site's hosts are heard."""

import time

from cases.rig import CONTROL, Cluster, Device, eventually, expect, result, seat, sync, until
from cases.rig.disks import noise
from pytest import mark

SEAT = seat("14C", scope="tour")


def refunded_behind_a_cut() -> tuple[Cluster, Device]:
    """Server 4 is the only host of the north that is cut off. Server 5, which hosts the south, is its second disk."""
    cluster = Cluster(is_proxied=True, tour=[1, 2, 3], north=[2, 3, 4], south=[1, 2, 5])
    office = cluster.office("tour", arena=["14C"])
    desk, till = cluster.device("supervisor", "desk"), cluster.device("till", home="south")
    desk.ask("watch_orders", day="fri", events=False)
    sale = desk.sell(1, SEAT)["sale"]
    sync(desk, office, till)
    until(lambda: result(till.offer(2, SEAT)) == "seat_taken")
    if not CONTROL:
        cluster.split([1, 2, 3, "office", "till"], [4, 5, "desk"])
    group = desk.ask("refund", sale=sale)["group"]
    until(lambda: desk.has_receipt(group))
    time.sleep(3)
    return cluster, till


@mark.fixed("units-2")
def test_a_seat_is_not_taken_while_silent_servers_have_its_refund() -> None:
    _, till = refunded_behind_a_cut()
    expect(not eventually(lambda: result(till.offer(3, SEAT)) == "seat_taken", 5, 0.5), "a refunded seat is taken")


@mark.fixed("units-2")
def test_a_pending_sale_waits_for_the_refund_that_they_have() -> None:
    cluster, till = refunded_behind_a_cut()
    pending = till.offline().pend(3, SEAT)
    till.online()
    time.sleep(8)  # Long enough for a decline.
    cluster.heal()
    answer = result(till.settlement(pending))
    expect(answer == "confirmed", f"after a refund's receipt, a pending sale of its seat ends as {answer}")


@mark.fixed("units-3")
def test_a_seat_is_not_taken_while_its_refund_is_behind_a_sites_backlog() -> None:
    cluster = Cluster(is_proxied=True, regions="aaabbb", tour=[1, 2, 3], north=[4, 5, 6], south=[1, 2, 3])
    office = cluster.device("operator", "office", "south")
    office.create("arena", ["14C", "14D"], "tour")
    desk, till = cluster.device("operator", "desk"), cluster.device("till", home="south")
    desk.ask("watch_orders", day="fri", events=False)
    other = seat("14D", scope="tour")
    sale = desk.sell(1, SEAT, other)["sale"]
    sync(desk, office, till)
    until(lambda: result(till.offer(2, SEAT)) == "seat_taken")

    # The north's uplink has 1 Mbit/s, and 3 MB of photos to carry.
    if not CONTROL:
        cluster.network.throttle(lambda sender, receiver: sender in (4, 5, 6) and receiver in (1, 2, 3), 125_000)
    for number in range(30):
        desk.put(f"photo/{number}", noise(100_000))
    group = desk.ask("refund", sale=sale)["group"]
    until(lambda: desk.has_receipt(group))
    time.sleep(8)
    customer = result(till.offer(3, SEAT))
    pending = till.offline().pend(4, other)
    till.online()
    time.sleep(6)  # Long enough for a decline.
    cluster.network.throttle(lambda sender, receiver: False, 125_000)
    answer = result(till.settlement(pending))
    expect(customer != "seat_taken" and answer == "confirmed",
           f"8 s after a refund's receipt, a customer hears {customer}, and a pending sale ends as {answer}")
