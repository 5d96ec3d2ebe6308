"""Another site refunds north's sale, while north has no uplink. That returns thin, and the refund waits behind a backlog."""

import time

from cases.rig import CONTROL, Cluster, Device, eventually, expect, line, result, sync, until
from cases.rig.disks import noise
from cases.rig.regions import REGION_A, SURVIVORS, nine_servers
from pytest import mark

CAP = line("cap", scope="tour")


def refunded_behind_the_backlog() -> tuple[Cluster, Device]:
    cluster = nine_servers(is_proxied=True, tour=[7, 8, 9])
    office, van, till = cluster.device("operator", "office", "west"), cluster.device("member", "van", "west"), cluster.device("till")
    office.create("cap", 1000, "tour")
    time.sleep(3)  # North is dealt a slice, and lends from that.
    sales = [till.sell(n, CAP) for n in range(30)]
    sold = sales[20]["sale"]
    till.sell(100, {**CAP, "count": 970})
    sync(till, office)
    until(lambda: result(office.offer(2, CAP)) == "sold_out")
    # The office reads the order, and loses its link before the refund has left.
    cluster.network.delay_s["office"] = 0.5
    refund = until(lambda: office.attempt("refund", sale=sold).get("group"))
    cluster.network.split({*REGION_A, "till"}, SURVIVORS, {"office"})
    if not CONTROL:
        cluster.network.throttle(lambda sender, receiver: sender in SURVIVORS and receiver in REGION_A, 125_000)
    for number in range(100):
        van.put(f"photo/{number}", noise(100_000))
    assert van.syncs()
    cluster.network.delay_s.clear()
    cluster.network.split({*REGION_A, "till"}, {*SURVIVORS, "office"})
    until(lambda: office.has_receipt(refund))
    time.sleep(5)
    cluster.network.split()
    time.sleep(10)  # Everybody is heard again.
    return cluster, office


@mark.fixed("ridge-3")
def test_the_item_is_not_sold_out() -> None:
    _, office = refunded_behind_the_backlog()
    expect(not eventually(lambda: result(office.offer(2, CAP, wait_ms=3000)) == "sold_out", 5, 0.5), "a refunded cap is sold out")


@mark.fixed("ridge-3")
def test_a_pending_sale_of_it_waits() -> None:
    cluster, office = refunded_behind_the_backlog()
    pending = office.offline().pend(2, CAP)
    office.online()
    eventually(lambda: office.heard("settled", sale=pending), 20)
    cluster.network.is_thin = lambda sender, receiver: False
    outcome = result(office.settlement(pending))
    expect(outcome == "confirmed", f"after a refund's receipt, a pending sale of its cap ends as {outcome}")
