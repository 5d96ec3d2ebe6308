"""A refund is received at a site whose hosts are all cut off."""

import time

from pytest import mark

from cases.rig import CONTROL, Cluster, Device, eventually, expect, line, result, sync, until

CAP = line("cap", scope="tour")


def refunded_behind_a_cut() -> tuple[Cluster, Device]:
    """The north has sold the tour's one cap, and refunds it out of the others' hearing."""
    cluster = Cluster(is_proxied=True, tour=[1, 2, 3], north=[4, 5, 6], south=[1, 2, 3])
    office, desk = cluster.device("operator", "office", "south"), cluster.device("operator", "desk", "north")
    office.create("cap", 1, "tour")
    office.create("mug", 1, "south")
    office.sell(1, line("mug", scope="south"))
    sale = desk.sync().sell(1, CAP)["sale"]
    sync(desk, office)
    until(lambda: result(office.offer(2, CAP)) == "sold_out")
    if not CONTROL:
        cluster.split([1, 2, 3, "office"], [4, 5, 6, "desk"])
    desk.ask("refund", sale=sale)
    assert desk.delivers()
    return cluster, office


@mark.fixed("silent-refund")
def test_an_item_is_not_sold_out_while_a_silent_site_may_have_refunded_it() -> None:
    _, office = refunded_behind_a_cut()
    time.sleep(3)  # The others miss the site.
    expect(not eventually(lambda: result(office.offer(2, CAP)) == "sold_out", 5, 0.5), "a refunded cap is sold out")
    mug = line("mug", scope="south")
    expect(result(office.offer(3, mug)) == "none_now", "any till may have refunded a site's own item")
    pending = office.offline().pend(4, mug)
    answer = result(office.online().settlement(pending))
    expect(answer == "none_now", f"while another site is away, a pending sale of a site's own item ends as {answer}")


@mark.fixed("silent-refund")
def test_a_pending_sale_waits_for_that_refund() -> None:
    cluster, office = refunded_behind_a_cut()
    pending = office.offline().pend(2, CAP)
    office.online()
    time.sleep(8)  # Long enough for a decline.
    cluster.heal()
    answer = result(office.settlement(pending))
    expect(answer == "confirmed", f"after a refund's receipt, a pending sale of its unit ends as {answer}")


@mark.fixed("silent-refund-own")
def test_nor_is_a_sites_own_item_sold_out_that_a_silent_site_has_refunded() -> None:
    cluster = Cluster(is_proxied=True, tour=[1, 2, 3], north=[4, 5, 6], south=[1, 2, 3])
    office, desk = cluster.device("operator", "office", "south"), cluster.device("operator", "desk", "north")
    mug = line("mug", scope="south")
    office.create("mug", 1, "south")
    sale = desk.sync().sell(1, mug)["sale"]
    sync(desk, office)
    until(lambda: result(office.offer(2, mug)) == "sold_out")
    if not CONTROL:
        cluster.split([1, 2, 3, "office"], [4, 5, 6, "desk"])
    desk.ask("refund", sale=sale)
    assert desk.delivers()
    time.sleep(3)  # The others miss the site.
    expect(not eventually(lambda: result(office.offer(2, mug)) == "sold_out", 5, 0.5), "a refunded mug is sold out")
