"""A refund's till has yet to answer the roll call."""


from cases.rig import CONTROL, Cluster, Device, eventually, expect, line, result, sync, until
from pytest import mark

REGION_A = (1, 2, 3)
SURVIVORS = range(4, 10)
GIVE_UP = ("cluster", "give-up-region", "a")
CAP = line("cap", scope="tour")


def three_regions(**more: object) -> Cluster:
    """North is in region a, and its far host is server 4. No voter of the root is in that region."""
    return Cluster(**{"is_proxied": True, "tour": [6, 7, 8], "south": [4, 5, 6], "west": [7, 8, 9], "regions": "aaabbbccc", **more})


def refunded_in_the_last_moments() -> tuple[Cluster, Device, Device]:
    """A desk of north has sold the tour's one cap. It refunds that, has its receipt, and is asleep when its region is given up."""
    cluster = three_regions()
    office, desk = cluster.device("operator", "office", "south"), cluster.device("supervisor", "desk")
    office.create("cap", 1, "tour")
    sale = desk.sync().sell(1, CAP)["sale"]
    sync(desk, office)
    until(lambda: result(office.offer(2, CAP)) == "sold_out")
    cluster.network.split({*REGION_A, "desk"}, {*SURVIVORS, "office"})
    refund = until(lambda: desk.attempt("refund", sale=sale).get("group"))
    until(lambda: desk.has_receipt(refund))
    desk.offline()
    cluster.kill(*REGION_A)
    cluster.network.split()
    until(lambda: "north/desk" in cluster.command(*GIVE_UP).said, 1)
    if CONTROL:
        assert desk.online().syncs()
        until(lambda: cluster.command(*GIVE_UP).worked, 1)
    return cluster, office, desk


@mark.fixed("class-1")
def test_no_pending_sale_is_declined_as_sold_out_while_a_lost_regions_refund_is_awaited() -> None:
    _, office, desk = refunded_in_the_last_moments()
    pending = office.offline().pend(2, CAP)
    office.online()
    eventually(lambda: office.heard("settled", sale=pending), 15)
    assert desk.online().syncs()
    outcome = result(office.settlement(pending))
    if outcome != "confirmed":
        until(lambda: result(office.offer(3, CAP)) == "confirmed", 1)  # The cap really was refunded.
    expect(outcome != "sold_out", "a pending sale is declined for good as sold out, although the cap's refund had a receipt")
